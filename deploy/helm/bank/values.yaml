# Required: the image of deploy/Dockerfile, and the Secret with the bank's start-up kit.
image: ""
kitSecret: ""
# Required: the bank's TOML file, without its directories, metrics keys and [serving].
config: ""
# Optional: a PersistentVolumeClaim with the exported tables, which is mounted at /input.
inputClaim: ""
# Optional: a Secret of environment variables, such as the credentials of a source.
environmentSecret: ""
listenHost: 0.0.0.0
metricsPort: 9464
serving:
  # A Secret with the keys `token`, `tls.crt` and `tls.key`. It turns on `fedspectra serve`.
  secret: ""
  port: 9470
storageClassName: null
stateSize: 200Gi
resources:
  requests: {cpu: 8, memory: 16Gi}
nodeSelector: {}
