apiVersion: batch/v1
kind: CronJob
metadata:
  name: farspan-nightly
spec:
  schedule: "0 2 * * *"
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  startingDeadlineSeconds: 10800 # with the deadline below, every try falls on the same date
  jobTemplate:
    spec:
      activeDeadlineSeconds: 66600 # 6 hours each for the export, late sites and a job without them
      backoffLimit: 15
      podFailurePolicy:
        rules:
          - action: Ignore # an evicted pod starts again
            onPodConditions: [{ type: DisruptionTarget, status: "True" }]
          - action: FailJob # unless the export or a node was absent, or a signal came
            onExitCodes: { operator: NotIn, values: [75, 137, 143] }
      template:
        metadata:
          labels: { app.kubernetes.io/name: farspan, app.kubernetes.io/component: nightly }
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            runAsUser: 10001
            runAsGroup: 10001
            fsGroup: 10001
            seccompProfile: { type: RuntimeDefault }
          containers:
            - name: nightly
              image: farspan
              securityContext:
                readOnlyRootFilesystem: true
                allowPrivilegeEscalation: false
                capabilities: { drop: [ALL] }
              env:
                - { name: FARSPAN_PROFILE, value: /etc/farspan/profile.toml }
              command: [tini, --, sh, -c]
              args:
                - exec farspan nightly clicks /exports/clicks "$(date -u -d yesterday +%F)" tastes
                  --deadline 6h
              resources:
                limits: { cpu: "4", memory: 8Gi }
              volumeMounts:
                - { name: profile, mountPath: /etc/farspan, readOnly: true }
                - { name: exports, mountPath: /exports, readOnly: true }
                - { name: tmp, mountPath: /tmp } # where a large load is sorted
          volumes:
            - name: profile
              secret: { secretName: farspan-nightly, defaultMode: 0440 }
            - name: exports # your own claim, with a folder for each night, such as clicks/2027-01-05
              persistentVolumeClaim: { claimName: exports, readOnly: true }
            - name: tmp
              emptyDir: {}
