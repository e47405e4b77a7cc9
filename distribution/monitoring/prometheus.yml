# The targets are those of keygen's example venue. For other hosts, list each http_port and the
# dashboard, and add: scheme: https, tls_config: {ca_file: keys/ca.crt}
global: {scrape_interval: 5s, evaluation_interval: 5s}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: gareplay
    static_configs:
      - targets: ["127.0.0.1:8100", "127.0.0.1:8101", "127.0.0.1:8102", "127.0.0.1:8200", "127.0.0.1:8201", "127.0.0.1:8090"]
