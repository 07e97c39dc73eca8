apiVersion: batch/v1
kind: CronJob
metadata:
  name: farspan-backup
spec:
  schedule: "0 5 * * *"
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  startingDeadlineSeconds: 21600
  jobTemplate:
    spec:
      activeDeadlineSeconds: 43200
      backoffLimit: 6
      podFailurePolicy:
        rules:
          - action: Ignore # an evicted pod starts again
            onPodConditions: [{ type: DisruptionTarget, status: "True" }]
          - action: FailJob # unless something was unavailable, or a signal ended the command
            onExitCodes: { operator: NotIn, values: [75, 137, 143] }
      template:
        metadata:
          labels: { app.kubernetes.io/name: farspan, app.kubernetes.io/component: backup }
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
            - name: backup
              image: farspan
              securityContext:
                readOnlyRootFilesystem: true
                allowPrivilegeEscalation: false
                capabilities: { drop: [ALL] }
              env:
                - { name: FARSPAN_PROFILE, value: /etc/farspan/profile.toml }
              envFrom:
                - secretRef: { name: farspan-backup-store }
              args: [site, backup, "s3://backups/farspan", --keep-days=7]
              resources: # the nodes do the work
                limits: { cpu: 500m, memory: 512Mi }
              volumeMounts:
                - { name: profile, mountPath: /etc/farspan, readOnly: true }
          volumes:
            - name: profile
              secret: { secretName: farspan-backup, defaultMode: 0440 }
