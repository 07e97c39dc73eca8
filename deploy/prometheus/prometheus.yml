# Scrapes one site. The rules need the job's name and the label `site`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: farspan
    scheme: https
    tls_config: # a profile in TOML serves as both certificate and key
      ca_file: trust/eu.pem
      cert_file: profiles/prometheus.toml
      key_file: profiles/prometheus.toml
    static_configs:
      - labels: { site: eu }
        targets: # each node's `address`, which is the name in its certificate
          - farspan-0.farspan.farspan.svc.cluster.local:7400
          - farspan-1.farspan.farspan.svc.cluster.local:7400
          - farspan-2.farspan.farspan.svc.cluster.local:7400
