apiVersion: v2
name: fedspectra-replica
description: One fedspectra replica. See docs/kubernetes.md.
version: 0.5.0
appVersion: 0.5.0
