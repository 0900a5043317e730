# Run with: promtool test rules deploy/alerts/fedspectra.test.yml
rule_files: [fedspectra.rules.yml]
tests:
  - name: no alert for 10 minutes, then every alert
    interval: 1m
    input_series:
      - {series: 'fedspectra_bank_flagged{bank="a"}', values: 0x10 1x600}
      - {series: 'fedspectra_bank_last_version{bank="a"}', values: 1+1x10 11x600}
      - {series: fedspectra_validation_auprc, values: 0.4x500 0.1x110}
      - {series: fedspectra_holding_banks, values: 1x10 2x600}
      - {series: fedspectra_version, values: 1+1x610}
      - {series: fedspectra_round_elapsed_seconds, values: 200x10 260+60x600}
      - {series: fedspectra_round_deadline_seconds, values: 240x610}
      - {series: 'fedspectra_replica_healthy{replica="r"}', values: 1x10 0x600}
      - {series: fedspectra_has_majority, values: 1x10 0x600}
      - {series: fedspectra_disk_free_bytes, values: 1000x10 1000-1x600}
      - {series: fedspectra_certificate_expiry_timestamp_seconds, values: 2600000x610}
      - series: 'fedspectra_bank_certificate_expiry_timestamp_seconds{bank="a"}'
        values: 2600000x610
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - eval_time: 9h
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="FedspectraBankFlagged"}', value: 1}
          - {labels: '{alertname="FedspectraValidationFallen"}', value: 1}
          - {labels: '{alertname="FedspectraVersionsHeld"}', value: 1}
          - {labels: '{alertname="FedspectraBankInactive"}', value: 1}
          - {labels: '{alertname="FedspectraRoundDelayed"}', value: 1}
          - {labels: '{alertname="FedspectraReplicaDown"}', value: 1}
          - {labels: '{alertname="FedspectraNoMajority"}', value: 1}
          - {labels: '{alertname="FedspectraCertificateExpiring"}', value: 1}
          - {labels: '{alertname="FedspectraBankCertificateExpiring"}', value: 1}
          - {labels: '{alertname="FedspectraDiskFilling"}', value: 1}
