apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: farspan
spec:
  replicas: 3
  serviceName: farspan
  podManagementPolicy: Parallel # no node is ready until the others have started
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: farspan, app.kubernetes.io/component: node }
  template:
    metadata:
      labels: { app.kubernetes.io/name: farspan, app.kubernetes.io/component: node }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch # or each start would change every file's mode
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3 # a pod's volumes keep it in its first zone for good
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: farspan, app.kubernetes.io/component: node }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: farspan, app.kubernetes.io/component: node }
      containers:
        - name: node
          image: farspan
          args: [node, run, /etc/farspan/farspan.toml, eu, $(NODE), --zone=$(ZONE)]
          env:
            - name: NODE
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: ZONE # Kubernetes 1.35 and later copy this label from the pod's machine
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          ports:
            - { name: farspan, containerPort: 7400 }
            - { name: health, containerPort: 7401 }
          resources: # a node takes its threads and its memory budget from the limits
            limits: { cpu: "8", memory: 32Gi }
          startupProbe: # on another kind of CPU than the image's, a first start compiles
            httpGet: { path: /livez, port: health }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /livez, port: health }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: health }
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/farspan/farspan.toml, subPath: farspan.toml, readOnly: true }
            - { name: trust, mountPath: /etc/farspan/trust, readOnly: true }
            - { name: keys, mountPath: /etc/farspan/keys/eu, readOnly: true }
            - { name: data, mountPath: /var/lib/farspan }
            - { name: cache, mountPath: /var/cache/farspan }
      volumes:
        - name: config
          configMap: { name: farspan-config }
        - name: trust
          configMap: { name: farspan-trust }
        - name: keys
          secret: { secretName: farspan-keys, defaultMode: 0440 }
  volumeClaimTemplates: # their storage class needs `volumeBindingMode: WaitForFirstConsumer`
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 200Gi }
    - metadata: { name: cache } # leave it out of snapshots: it shows a node that its data is old
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: farspan
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: farspan, app.kubernetes.io/component: node }
