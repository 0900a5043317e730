# For a bank's Prometheus, which scrapes the client's metrics_port.
groups:
  - name: fedspectra-client
    rules:
      - alert: FedspectraIncidentOpen
        expr: fedspectra_client_flagged == 1
        labels: {severity: warning}
        annotations:
          summary: "The consortium has flagged this bank's data; the client's log has the incident."

      - alert: FedspectraClientDown
        expr: absent(fedspectra_client_model_version)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The client is not running, or its metrics cannot be scraped."

      - alert: FedspectraNoNewVersion
        expr: time() - fedspectra_client_last_version_timestamp_seconds > 900
        labels: {severity: warning}
        annotations:
          summary: "No model version has arrived for 15 minutes."

      - alert: FedspectraVersionHeld
        expr: fedspectra_client_version_held == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "New model versions fail the bank's gate, so its scores use an older one; see the log."

      - alert: FedspectraModelUnready
        expr: fedspectra_client_model_unready == 1
        labels: {severity: warning}
        annotations:
          summary: "The bank lacks a column or an architecture of the consortium's model; see the log."

      - alert: FedspectraInputProblem
        expr: fedspectra_client_input_problems > 0
        labels: {severity: warning}
        annotations:
          summary: "A part file was set aside, or a table has mostly vanished; see the log."

      - alert: FedspectraStepOverdue
        expr: fedspectra_client_step_overdue == 1
        labels: {severity: warning}
        annotations:
          summary: "The client's {{ $labels.step }} step is overdue."

      - alert: FedspectraStepFailed
        expr: increase(fedspectra_client_step_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The client's {{ $labels.step }} step has failed; see the log."

      - alert: FedspectraCertificateExpiring
        expr: fedspectra_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The bank's certificate expires within 30 days."
