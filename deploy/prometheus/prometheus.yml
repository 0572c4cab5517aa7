# An example. List the monitoring_address of each of your own nodes.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: curlew
    static_configs:
      - targets: ["127.0.0.1:7201"]
