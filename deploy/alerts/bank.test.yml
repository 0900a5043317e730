# Run with: promtool test rules deploy/alerts/bank.test.yml
rule_files: [bank.rules.yml]
tests:
  - name: no alert for 10 minutes, then every alert
    interval: 1m
    input_series:
      - {series: fedspectra_client_flagged, values: 0x10 1x600}
      - {series: fedspectra_client_model_version, values: 1+1x10}
      - {series: fedspectra_client_last_version_timestamp_seconds, values: 0x610}
      - {series: fedspectra_client_version_held, values: 0x10 1x600}
      - {series: fedspectra_client_model_unready, values: 0x10 1x600}
      - {series: fedspectra_client_input_problems, values: 0x10 1x600}
      - {series: 'fedspectra_client_step_overdue{step="ingest"}', values: 0x10 1x600}
      - {series: 'fedspectra_client_step_failures_total{step="train"}', values: 0x10 1+1x600}
      - {series: fedspectra_certificate_expiry_timestamp_seconds, values: 2600000x610}
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - eval_time: 9h
        expr: count(ALERTS{alertstate="firing"})
        exp_samples: [{labels: "{}", value: 9}]
