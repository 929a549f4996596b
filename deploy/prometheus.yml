# For a cluster with TLS, after
#   stratum certs client prometheus
#   stratum access grant prometheus read cluster
# The alerts and the dashboard expect one job named "stratum", with a `cluster` label.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: stratum
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: ca.pem
      cert_file: prometheus.pem
      key_file: prometheus.key
    static_configs:
      - labels: {cluster: kestrel}
        targets: [db1.example.net:7000, db2.example.net:7000, db3.example.net:7000, db4.example.net:7000, db5.example.net:7000]
