# Prometheus's configuration for scraping the members of a group.
scrape_configs:
  - job_name: index
    http_sd_configs:
      - url: https://10.0.0.1:7410/v1/prometheus/services/index
        refresh_interval: 10s
        tls_config: {ca_file: certs/ca.crt, cert_file: certs/tls.crt, key_file: certs/tls.key}
