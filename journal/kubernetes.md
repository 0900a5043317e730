# Kubernetes

The kubelet cannot present a client certificate, so a replica's probes needed a port without TLS (`--probe-listen`). An `exec` probe would
need curl in the image. A bank's metrics were bound to
loopback, which no probe reaches, so `metrics_host` sets the address; the default stays loopback because they have no authentication.

No cluster and no container runtime was available. `tests/cli/test_helm_charts.py` renders the charts, and runs the rendered commands
and probes as local processes. [docs/kubernetes.md](../docs/kubernetes.md) lists what was not run.
