# Gives each pod its name, for the site's own nodes and clients.
apiVersion: v1
kind: Service
metadata:
  name: farspan
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes must reach each other to become ready
  selector: { app.kubernetes.io/name: farspan, app.kubernetes.io/component: node }
  ports:
    - { name: farspan, port: 7400, targetPort: farspan }
---
# Any node may become the gateway, so other sites need a way to each. Put in their address ranges.
apiVersion: v1
kind: Service
metadata:
  name: farspan-0-border
spec:
  type: LoadBalancer
  loadBalancerSourceRanges: [203.0.113.0/24]
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: farspan-0 }
  ports:
    - { name: farspan, port: 7400, targetPort: farspan }
---
apiVersion: v1
kind: Service
metadata:
  name: farspan-1-border
spec:
  type: LoadBalancer
  loadBalancerSourceRanges: [203.0.113.0/24]
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: farspan-1 }
  ports:
    - { name: farspan, port: 7400, targetPort: farspan }
---
apiVersion: v1
kind: Service
metadata:
  name: farspan-2-border
spec:
  type: LoadBalancer
  loadBalancerSourceRanges: [203.0.113.0/24]
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: farspan-2 }
  ports:
    - { name: farspan, port: 7400, targetPort: farspan }
