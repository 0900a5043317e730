# Required: the image of deploy/Dockerfile, and the Secret with this replica's start-up kit.
image: ""
kitSecret: ""
# Optional: a Secret whose key `url` is the webhook.
webhookSecret: ""
listenHost: 0.0.0.0
# The port in the kit. etcd uses the next one.
port: 8443
probePort: 8080
# Of the Service for banks. It must pass TCP through, because the replica terminates TLS.
serviceType: ClusterIP
storageClassName: null
dataSize: 200Gi
resources:
  requests: {cpu: 4, memory: 8Gi}
nodeSelector: {}
