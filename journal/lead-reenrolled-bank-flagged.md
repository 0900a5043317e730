# A healthy bank that was enrolled again was flagged after its warm-up (lead)

Found in simulation by a model extending the fault tests' checker. It was not tried on real processes, and has no test.

In 1 of 80 runs with 6 banks, a bank learned its reconciliation ratios while another dropped 30% of its rows unflagged. It then got
`missing_rows` of 5.5, and was flagged for 5 versions. The checker does not require exact scores of such a bank.
