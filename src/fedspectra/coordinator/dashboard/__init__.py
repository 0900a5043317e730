"""The operator's dashboard. A simulation's report.html shows the same views."""
