# Scrapes a cluster that has credentials. Paths are relative to this file.
# scrape.token may hold any token. Make one that can read nothing else:
#   stemma credentials token secrets --access read --tenant nobody > scrape.token
global: { scrape_interval: 15s }
rule_files: [alerts.yml]
scrape_configs:
  - job_name: stemma
    scheme: https
    # Every process's certificate has this name, so it works for any address.
    tls_config: &tls { ca_file: ca.pem, server_name: peer.stemma.invalid }
    authorization: &token { credentials_file: scrape.token }
    # Each file is like: [{"targets": ["10.0.1.1:9400"], "labels": {"cluster": "prod"}}]
    file_sd_configs: [{ files: [nodes.json] }]
  - job_name: stemma-control
    scheme: https
    tls_config: *tls
    authorization: *token
    # The addresses of --metrics-listen, with the same cluster label.
    file_sd_configs: [{ files: [control.json] }]
