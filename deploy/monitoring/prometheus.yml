# The token is that of the coordinators' monitor_token_file, which also works without a quorum.
rule_files: [alerts.yml]
global: {scrape_interval: 15s, evaluation_interval: 15s}
scrape_configs:
  - job_name: fedvar-coordinators
    scheme: https
    authorization: {credentials_file: /etc/prometheus/fedvar-token}
    tls_config: {ca_file: /etc/prometheus/fedvar-ca.pem}
    static_configs:
      - targets: ["coordinator1.example.org:7001", "coordinator2.example.org:7001", "coordinator3.example.org:7001"]
  # Any coordinator returns the metrics of all workers, so this job goes through the load balancer.
  - job_name: fedvar-workers
    scheme: https
    metrics_path: /metrics/workers
    authorization: {credentials_file: /etc/prometheus/fedvar-token}
    tls_config: {ca_file: /etc/prometheus/fedvar-ca.pem}
    static_configs:
      - targets: ["fedvar.example.org:7001"]
