# Alerts for sites that run a job and a backup every night. Test: promtool test rules alerts.test.yml
groups:
  - name: farspan-nodes
    rules:
      - alert: FarspanNodeDown
        expr: up{job="farspan"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} does not answer."
          description: "Start it or replace it. If it runs, check Prometheus's profile."

      - alert: FarspanNodeNotReady
        expr: farspan_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} is not ready."
          description: "`farspan node health` says why."

      - alert: FarspanNodeRestarting
        expr: changes(process_start_time_seconds{job="farspan"}[1h]) > 3
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} keeps restarting."
          description: "Read its log, and check its memory limit."

      - alert: FarspanDiskLow
        expr: farspan_disk_free_bytes < 10 * 2^30
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} has under 10 GiB of disk left."
          description: "Enlarge its volume, or add a node."

      - alert: FarspanCertificateExpiring
        expr: farspan_certificate_expiry_seconds - time() < 7 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The certificate of node {{ $labels.instance }} expires within a week."
          description: "Run `farspan credentials renew`, and issue the profiles of that age again."

  # Every node tells of its whole site. Only the ready ones count, since the others may be behind.
  - name: farspan-sites
    rules:
      - alert: FarspanNotScraped
        expr: absent(up{job="farspan"})
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus scrapes no farspan node."
          description: "The other alerts need a scrape job named farspan."

      - alert: FarspanSiteDown
        expr: count by (site) (up{job="farspan"}) unless on (site) farspan_ready == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Site {{ $labels.site }} has no ready node."
          description: "`farspan node health` says what the nodes wait for."

      - alert: FarspanCriticalProblem
        expr: max by (site) (farspan_problems{severity="critical"} and on (site, instance) farspan_ready == 1) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Site {{ $labels.site }} has a critical problem."
          description: "`farspan status` names it, and its remedy."

      - alert: FarspanLastingWarning
        expr: max by (site) (farspan_problems{severity="warning"} and on (site, instance) farspan_ready == 1) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} has had a warning for an hour."
          description: "`farspan status` names it, and its remedy."

      - alert: FarspanShortOfCopies
        expr: max by (site) (farspan_files_short_of_copies and on (site, instance) farspan_ready == 1) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} has files with too few copies."
          description: "Stop no node until it has copied them. It needs free disk in enough zones."

      - alert: FarspanLinkDown
        expr: max by (site, peer) (farspan_link_up and on (site, instance) farspan_ready == 1) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} does not reach site {{ $labels.peer }}."
          description: "Jobs wait for it. Run `farspan status` there, and check the route."

      - alert: FarspanErasureOverdue
        expr: max by (site, dataset) (farspan_dataset_erasures_overdue and on (site, instance) farspan_ready == 1) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "An erasure in dataset {{ $labels.dataset }} at site {{ $labels.site }} is overdue."
          description: "`farspan status` names the node that it waits for."

      - alert: FarspanExposureLow
        expr: min by (site, dataset) (farspan_exposure_nights_left and on (site, instance) farspan_ready == 1) <= 30
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Dataset {{ $labels.dataset }} at site {{ $labels.site }} has exposure left for {{ $value }} nights."
          description: "Jobs are then refused, unless an admin accepts more with `farspan exposure renew`."

      - alert: FarspanModelStale
        expr: min by (site, model) (farspan_model_age_seconds and on (site, instance) farspan_ready == 1) > 32 * 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Model {{ $labels.model }} at site {{ $labels.site }} has missed a night."
          description: "See `farspan job list`, and the log of the nightly run at each site."

      - alert: FarspanBackupStale
        expr: min by (site) (farspan_backup_age_seconds and on (site, instance) farspan_ready == 1) > 30 * 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} has missed a nightly backup."
          description: "Read the log of `farspan site backup`, and run it again."

      - alert: FarspanBackupMissing
        expr: sum by (site) (farspan_dataset_batches) > 0 unless on (site) farspan_backup_age_seconds
        for: 30h
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} has rows, and has made no backup."
          description: "Run `farspan site backup` every night."
