rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 1h
tests:
  - name: a daily scrub that has not finished for four days warns
    interval: 1h
    input_series:
      - { series: 'stemma_store_last_scrub_timestamp_seconds{instance="n0"}', values: '1x100' }
    promql_expr_test:
      - eval_time: 96h
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname="StemmaScrubOverdue"})
        exp_samples: [{ labels: '{alertname="StemmaScrubOverdue"}', value: 1 }]
