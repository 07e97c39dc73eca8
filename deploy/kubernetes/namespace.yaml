apiVersion: v1
kind: Namespace
metadata:
  name: farspan
  labels:
    pod-security.kubernetes.io/enforce: restricted
