# Each alert is silent until it is due, and then fires. A series has one value a minute.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a restart is no outage
    interval: 1m
    input_series:
      - { series: 'up{job="farspan", site="eu", instance="n0"}', values: 1 0 0 1x6 0x10 }
    alert_rule_test:
      - { alertname: FarspanNodeDown, eval_time: 2m, exp_alerts: [] }
      - { alertname: FarspanNodeDown, eval_time: 14m, exp_alerts: [] }
      - alertname: FarspanNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: farspan, site: eu, instance: n0 }
            exp_annotations:
              summary: "Node n0 does not answer."
              description: "Start it or replace it. If it runs, check Prometheus's profile."

  - name: a node may take a while to catch up
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 0x20 }
    alert_rule_test:
      - { alertname: FarspanNodeNotReady, eval_time: 14m, exp_alerts: [] }
      - alertname: FarspanNodeNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: farspan, site: eu, instance: n0 }
            exp_annotations:
              summary: "Node n0 is not ready."
              description: "`farspan node health` says why."

  - name: three restarts in an hour may be planned
    interval: 1m
    input_series:
      - { series: 'process_start_time_seconds{job="farspan", site="eu", instance="n0"}', values: 1+1x4 }
    alert_rule_test:
      - { alertname: FarspanNodeRestarting, eval_time: 3m, exp_alerts: [] }
      - alertname: FarspanNodeRestarting
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: warning, job: farspan, site: eu, instance: n0 }
            exp_annotations:
              summary: "Node n0 keeps restarting."
              description: "Read its log, and check its memory limit."

  - name: a disk fills
    interval: 1m
    input_series:
      - { series: 'farspan_disk_free_bytes{job="farspan", site="eu", instance="n0"}', values: 11000000000x9 10000000000x20 }
    alert_rule_test:
      - { alertname: FarspanDiskLow, eval_time: 24m, exp_alerts: [] }
      - alertname: FarspanDiskLow
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning, job: farspan, site: eu, instance: n0 }
            exp_annotations:
              summary: "Node n0 has under 10 GiB of disk left."
              description: "Enlarge its volume, or add a node."

  - name: a certificate enters its last week
    interval: 1m
    input_series:
      - { series: 'farspan_certificate_expiry_seconds{job="farspan", site="eu", instance="n0"}', values: 605400x20 }
    alert_rule_test:
      - { alertname: FarspanCertificateExpiring, eval_time: 10m, exp_alerts: [] }
      - alertname: FarspanCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, job: farspan, site: eu, instance: n0 }
            exp_annotations:
              summary: "The certificate of node n0 expires within a week."
              description: "Run `farspan credentials renew`, and issue the profiles of that age again."

  - name: the targets are removed
    interval: 1m
    input_series:
      - { series: 'up{job="farspan", site="eu", instance="n0"}', values: 1x9 stale }
    alert_rule_test:
      - { alertname: FarspanNotScraped, eval_time: 14m, exp_alerts: [] }
      - alertname: FarspanNotScraped
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, job: farspan }
            exp_annotations:
              summary: "Prometheus scrapes no farspan node."
              description: "The other alerts need a scrape job named farspan."

  - name: the last ready node dies, while another site is well
    interval: 1m
    input_series:
      - { series: 'up{job="farspan", site="eu", instance="n0"}', values: 1x9 0x10 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x9 stale }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x20 }
      - { series: 'up{job="farspan", site="us", instance="n0"}', values: 1x20 }
      - { series: 'farspan_ready{job="farspan", site="us", instance="n0"}', values: 1x20 }
    alert_rule_test:
      - { alertname: FarspanSiteDown, eval_time: 11m, exp_alerts: [] }
      - alertname: FarspanSiteDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical, site: eu }
            exp_annotations:
              summary: "Site eu has no ready node."
              description: "`farspan node health` says what the nodes wait for."

  - name: a node that is cut off does not speak for its site
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x200 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x200 }
      - { series: 'farspan_problems{job="farspan", site="eu", instance="n0", severity="critical"}', values: 0x9 1x10 }
      - { series: 'farspan_problems{job="farspan", site="eu", instance="n1", severity="critical"}', values: 1x20 }
    alert_rule_test:
      - { alertname: FarspanCriticalProblem, eval_time: 14m, exp_alerts: [] }
      - alertname: FarspanCriticalProblem
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, site: eu }
            exp_annotations:
              summary: "Site eu has a critical problem."
              description: "`farspan status` names it, and its remedy."

  - name: a warning lasts
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x200 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x200 }
      - { series: 'farspan_problems{job="farspan", site="eu", instance="n0", severity="warning"}', values: 0x9 1x70 }
    alert_rule_test:
      - { alertname: FarspanLastingWarning, eval_time: 69m, exp_alerts: [] }
      - alertname: FarspanLastingWarning
        eval_time: 70m
        exp_alerts:
          - exp_labels: { severity: warning, site: eu }
            exp_annotations:
              summary: "Site eu has had a warning for an hour."
              description: "`farspan status` names it, and its remedy."

  - name: a repair does not end
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x200 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x200 }
      - { series: 'farspan_files_short_of_copies{job="farspan", site="eu", instance="n0"}', values: 0x9 4x40 }
    alert_rule_test:
      - { alertname: FarspanShortOfCopies, eval_time: 39m, exp_alerts: [] }
      - alertname: FarspanShortOfCopies
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning, site: eu }
            exp_annotations:
              summary: "Site eu has files with too few copies."
              description: "Stop no node until it has copied them. It needs free disk in enough zones."

  - name: one of two links fails
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x200 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x200 }
      - { series: 'farspan_link_up{job="farspan", site="eu", instance="n0", peer="us"}', values: 1x9 0x20 }
      - { series: 'farspan_link_up{job="farspan", site="eu", instance="n1", peer="us"}', values: 1x30 }
      - { series: 'farspan_link_up{job="farspan", site="eu", instance="n0", peer="asia"}', values: 1x30 }
    alert_rule_test:
      - { alertname: FarspanLinkDown, eval_time: 24m, exp_alerts: [] }
      - alertname: FarspanLinkDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning, site: eu, peer: us }
            exp_annotations:
              summary: "Site eu does not reach site us."
              description: "Jobs wait for it. Run `farspan status` there, and check the route."

  - name: an erasure passes its deadline
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x200 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x200 }
      - { series: 'farspan_dataset_erasures_overdue{job="farspan", site="eu", instance="n0", dataset="clicks"}', values: 0x9 1x10 }
    alert_rule_test:
      - { alertname: FarspanErasureOverdue, eval_time: 14m, exp_alerts: [] }
      - alertname: FarspanErasureOverdue
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, site: eu, dataset: clicks }
            exp_annotations:
              summary: "An erasure in dataset clicks at site eu is overdue."
              description: "`farspan status` names the node that it waits for."

  - name: a month of exposure is left
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x200 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x200 }
      - { series: 'farspan_exposure_nights_left{job="farspan", site="eu", instance="n0", dataset="clicks"}', values: 31x9 30x20 }
    alert_rule_test:
      - { alertname: FarspanExposureLow, eval_time: 24m, exp_alerts: [] }
      - alertname: FarspanExposureLow
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning, site: eu, dataset: clicks }
            exp_annotations:
              summary: "Dataset clicks at site eu has exposure left for 30 nights."
              description: "Jobs are then refused, unless an admin accepts more with `farspan exposure renew`."

  - name: a model passes 32 hours
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x200 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x200 }
      - { series: 'farspan_model_age_seconds{job="farspan", site="eu", instance="n0", model="tastes"}', values: 114600+60x20 }
    alert_rule_test:
      - { alertname: FarspanModelStale, eval_time: 15m, exp_alerts: [] }
      - alertname: FarspanModelStale
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, site: eu, model: tastes }
            exp_annotations:
              summary: "Model tastes at site eu has missed a night."
              description: "See `farspan job list`, and the log of the nightly run at each site."

  - name: a backup passes 30 hours, and then another is made
    interval: 1m
    input_series:
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n0"}', values: 1x200 }
      - { series: 'farspan_ready{job="farspan", site="eu", instance="n1"}', values: 0x200 }
      - { series: 'farspan_backup_age_seconds{job="farspan", site="eu", instance="n0"}', values: 107400+60x19 0+60x5 }
      - { series: 'farspan_backup_age_seconds{job="farspan", site="eu", instance="n1"}', values: 900000+60x25 }
    alert_rule_test:
      - { alertname: FarspanBackupStale, eval_time: 15m, exp_alerts: [] }
      - { alertname: FarspanBackupStale, eval_time: 20m, exp_alerts: [] }
      - alertname: FarspanBackupStale
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, site: eu }
            exp_annotations:
              summary: "Site eu has missed a nightly backup."
              description: "Read the log of `farspan site backup`, and run it again."

  - name: only a site with rows needs a first backup
    interval: 1m
    input_series:
      - { series: 'farspan_dataset_batches{job="farspan", site="eu", instance="n0"}', values: 1x1800 }
      - { series: 'farspan_dataset_batches{job="farspan", site="asia", instance="n0"}', values: 0x1800 }
      - { series: 'farspan_dataset_batches{job="farspan", site="us", instance="n0"}', values: 1x1800 }
      - { series: 'farspan_backup_age_seconds{job="farspan", site="us", instance="n0"}', values: 0+60x1800 }
    alert_rule_test:
      - { alertname: FarspanBackupMissing, eval_time: 29h, exp_alerts: [] }
      - alertname: FarspanBackupMissing
        eval_time: 30h
        exp_alerts:
          - exp_labels: { severity: warning, site: eu }
            exp_annotations:
              summary: "Site eu has rows, and has made no backup."
              description: "Run `farspan site backup` every night."
