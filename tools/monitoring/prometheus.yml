# Put beside it: rules.yml, the fleet's prometheus-targets.json, and a monitor's token in `token`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: tallymark
    authorization:
      credentials_file: token
    # For a fleet with TLS:
    # tls_config:
    #   ca_file: authority.pem
    file_sd_configs:
      - files: [prometheus-targets.json]
