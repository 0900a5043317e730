# Every replica exports the consortium's state, so each rule aggregates over the instances.
groups:
  - name: fedspectra
    rules:
      - alert: FedspectraBankFlagged
        expr: max by (bank) (fedspectra_bank_flagged) == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.bank }} is flagged; its dashboard page has the diagnosis."

      - alert: FedspectraValidationFallen
        expr: >-
          max(avg_over_time(fedspectra_validation_auprc[20m]))
          < 0.6 * max(quantile_over_time(0.25, fedspectra_validation_auprc[1d]))
        labels: {severity: warning}
        annotations:
          summary: "The validation AUPRC is under 60% of its usual value; check the latest set-policy."

      - alert: FedspectraVersionsHeld
        expr: >-
          max(fedspectra_holding_banks)
          >= clamp_min(0.2 * count(max by (bank) (fedspectra_bank_last_version)), 2)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} banks hold new model versions back; check the latest set-policy."

      - alert: FedspectraBankInactive
        expr: scalar(max(fedspectra_version)) - max by (bank) (fedspectra_bank_last_version) > 24
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.bank }} has not contributed to the last 24 versions."

      - alert: FedspectraRoundDelayed
        expr: min(fedspectra_round_elapsed_seconds - fedspectra_round_deadline_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The round is past its deadline; `fedspectra status` says what it waits for."

      - alert: FedspectraReplicaDown
        expr: max by (replica) (fedspectra_replica_healthy) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is down, catching up, or cannot write to its disk."

      - alert: FedspectraNoMajority
        expr: absent(fedspectra_has_majority == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No scraped replica has a majority, so no version can commit."

      - alert: FedspectraCertificateExpiring
        expr: fedspectra_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."

      - alert: FedspectraBankCertificateExpiring
        expr: >-
          max by (bank) (fedspectra_bank_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.bank }} expires within 30 days; renew it."

      - alert: FedspectraDiskFilling
        expr: predict_linear(fedspectra_disk_free_bytes[1d], 14 * 86400) < 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The data directory of {{ $labels.instance }} will be full within 14 days."
