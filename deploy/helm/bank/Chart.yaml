apiVersion: v2
name: fedspectra-bank
description: One fedspectra bank. See docs/kubernetes.md.
version: 0.5.0
appVersion: 0.5.0
