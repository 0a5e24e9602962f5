# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a hole pages, and outlasts a silent holder
    interval: 1m
    input_series:
      - { series: 'stemma_node_holes{job="stemma",instance="n0"}', values: '0 1 0 0 0 0 0 0' }
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaHole"}', value: 1 }]
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
  - name: a doubt pages once, however many members see it
    interval: 1m
    input_series:
      - { series: 'stemma_node_doubts{job="stemma",instance="n0"}', values: '1' }
      - { series: 'stemma_node_doubts{job="stemma",instance="n1"}', values: '1' }
    promql_expr_test:
      - eval_time: 0m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaDoubt"}', value: 1 }]
  - name: unconfirmed rules page once they have lasted
    interval: 1m
    input_series:
      - { series: 'stemma_node_unconfirmed_rules{job="stemma",instance="n0"}', values: '2x5' }
      - { series: 'stemma_node_unconfirmed_rules{job="stemma",instance="n1"}', values: '2x5' }
    promql_expr_test:
      - eval_time: 1m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 2m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaRulesUnconfirmed"}', value: 1 }]
  - name: rows on one copy page only if they stay so
    interval: 1m
    input_series:
      - { series: 'stemma_repair_one_copy_wants{instance="n0"}', values: '1x10' }
    promql_expr_test:
      - eval_time: 4m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 5m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaRowsOnOneCopy"}', value: 1 }]
  - name: a node that stays unwell warns
    interval: 1m
    input_series:
      - { series: 'stemma_node_health{instance="n0",health="slow"}', values: '1x10' }
      - { series: 'stemma_node_health{instance="n1",health="ok"}', values: '1x10' }
    promql_expr_test:
      - eval_time: 5m
        expr: count by (instance) (ALERTS{alertstate="firing", alertname="StemmaNodeUnwell"})
        exp_samples: [{ labels: '{instance="n0"}', value: 1 }]
  - name: an old want warns
    interval: 1m
    input_series:
      - { series: 'stemma_repair_oldest_want_seconds{instance="n0"}', values: '0+60x20' }
      - { series: 'stemma_node_stand_in_shards{instance="n0"}', values: '0x20' }
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 12m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaOldWant"}', value: 1 }]
  - name: so does one of a node that also stands in, and the stand-in does in time
    interval: 1m
    input_series:
      - { series: 'stemma_repair_oldest_want_seconds{instance="n0"}', values: '0+60x70' }
      - { series: 'stemma_node_stand_in_shards{instance="n0"}', values: '2x70' }
    promql_expr_test:
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaOldWant"}', value: 1 }]
      - eval_time: 61m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaOldWant"}', value: 1 }, { labels: '{alertname="StemmaStandIn"}', value: 1 }]
  - name: a filling disk warns
    interval: 1m
    input_series:
      - { series: 'stemma_store_disk_free_bytes{instance="n0"}', values: '30-1x29' }
      - { series: 'stemma_store_disk_free_bytes{instance="n1"}', values: '10x40' }
      - { series: 'stemma_store_disk_total_bytes{instance="n0"}', values: '100x40' }
      - { series: 'stemma_store_disk_total_bytes{instance="n1"}', values: '100x40' }
    promql_expr_test:
      - eval_time: 14m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 15m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaDiskSpace"}', value: 1 }]
  - name: a new node is not overdue for a scrub, but one that never finishes is
    interval: 1m
    input_series:
      - { series: 'stemma_store_last_scrub_timestamp_seconds{instance="new"}', values: '0x70' }
      - { series: 'process_start_time_seconds{instance="new"}', values: '0x70' }
      - { series: 'stemma_store_last_scrub_timestamp_seconds{instance="old"}', values: '0x70' }
      - { series: 'process_start_time_seconds{instance="old"}', values: '-200000x70' }
      - { series: 'stemma_store_last_scrub_timestamp_seconds{instance="s3"}', values: '0x70' }
      - { series: 'process_start_time_seconds{instance="s3"}', values: '-200000x70' }
      - { series: 'stemma_store_scrub_interval_seconds{instance="new"}', values: '86400x70' }
      - { series: 'stemma_store_scrub_interval_seconds{instance="old"}', values: '86400x70' }
      - { series: 'stemma_store_scrub_interval_seconds{instance="s3"}', values: '604800x70' }
    promql_expr_test:
      - eval_time: 59m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 61m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaScrubOverdue"}', value: 1 }]
  - name: control is down once no process is active
    interval: 1m
    input_series:
      - { series: 'stemma_control_active{instance="c0"}', values: '1x9 0x10' }
    promql_expr_test:
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 16m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaControlDown"}', value: 1 }]
  - name: rows on one copy page once, though no node wants them
    interval: 1m
    input_series:
      - { series: 'stemma_cluster_bytes_on_one_copy{instance="n0"}', values: '9x10' }
      - { series: 'stemma_cluster_bytes_on_one_copy{instance="n1"}', values: '9x10' }
    promql_expr_test:
      - eval_time: 5m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaRowsOnOneCopy"}', value: 1 }]
  - name: rows on two copies warn after half an hour
    interval: 1m
    input_series:
      - { series: 'stemma_cluster_three_copies{instance="n0"}', values: '0x40' }
    promql_expr_test:
      - eval_time: 29m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaRowsOnTwoCopies"}', value: 1 }]
  - name: a heal warns only while it does not run
    interval: 1m
    input_series:
      - { series: 'stemma_cluster_heal_bytes_left{instance="n0"}', values: '9x60' }
      - { series: 'stemma_cluster_heal_eta_seconds{instance="n0"}', values: '5x20 0x39' }
    promql_expr_test:
      - eval_time: 20m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 40m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaHealStalled"}', value: 1 }]
  - name: rows to move warn only together with a warning
    interval: 1m
    input_series:
      - { series: 'stemma_cluster_bytes_to_move{instance="n0"}', values: '9x800' }
      - { series: 'stemma_cluster_warnings{instance="n0"}', values: '0x400 1x399' }
    promql_expr_test:
      - eval_time: 400m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 770m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaMoveStuck"}', value: 1 }]
  - name: an upgrade that is left half done warns
    interval: 1m
    input_series:
      - { series: 'stemma_build_info{instance="n0",version="v1"}', values: '1x1500' }
      - { series: 'stemma_build_info{instance="n1",version="v2"}', values: '1x1500' }
    promql_expr_test:
      - eval_time: 23h
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 24h
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaMixedVersions"}', value: 1 }]
  - name: a certificate warns thirty days ahead, and no certificate never does
    interval: 1m
    input_series:
      - { series: 'stemma_certificate_expiry_timestamp_seconds{instance="n0"}', values: '2592300x10' }
      - { series: 'stemma_certificate_expiry_timestamp_seconds{instance="n1"}', values: '0x10' }
    promql_expr_test:
      - eval_time: 4m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
      - eval_time: 6m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaCertificateExpiring"}', value: 1 }]
  - name: credentials that stay broken warn, and a copy in progress does not
    interval: 1m
    input_series:
      - { series: 'stemma_credentials_broken{instance="n0"}', values: '1x10' }
      - { series: 'stemma_credentials_broken{instance="n1"}', values: '0x5 1 0x4' }
    promql_expr_test:
      - eval_time: 6m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaCredentialsBroken"}', value: 1 }]
  - name: a file of limits that stays broken warns
    interval: 1m
    input_series:
      - { series: 'stemma_limits_file_broken{instance="n0"}', values: '1x10' }
      - { series: 'stemma_limits_file_broken{instance="n1"}', values: '0x5 1 0x4' }
    promql_expr_test:
      - eval_time: 6m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaLimitsBroken"}', value: 1 }]
  - name: one caught panic warns for an hour, even if it came before the first scrape
    interval: 1m
    input_series:
      - { series: 'stemma_caught_panics_total{instance="n0"}', values: '0x5 1x80' }
      - { series: 'stemma_caught_panics_total{instance="n1"}', values: '1x85' }
      - { series: 'stemma_caught_panics_total{instance="n2"}', values: '0x85' }
    promql_expr_test:
      - eval_time: 10m
        expr: count by (instance) (ALERTS{alertstate="firing", alertname="StemmaBug"})
        exp_samples: [{ labels: '{instance="n0"}', value: 1 }, { labels: '{instance="n1"}', value: 1 }]
      - eval_time: 80m
        expr: ALERTS{alertname="StemmaBug"}
        exp_samples: []
  - name: of two clusters, the one that leaves service discovery pages
    interval: 1m
    input_series:
      - { series: 'up{job="stemma",cluster="east",instance="n0"}', values: '1x20' }
      - { series: 'up{job="stemma",cluster="west",instance="n0"}', values: '1x9 stale' }
    promql_expr_test:
      - eval_time: 9m
        expr: count by (alertname, cluster) (ALERTS)
        exp_samples: []
      - eval_time: 13m
        expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="StemmaAbsent", cluster="west"}', value: 1 }]
  - name: queries that fail and writes that are slow
    interval: 1m
    input_series:
      - { series: 'stemma_http_read_requests_total{code="200"}', values: '0+90x20' }
      - { series: 'stemma_http_read_requests_total{code="503"}', values: '0+10x20' }
      - { series: 'stemma_http_write_duration_seconds_bucket{protocol="otlp",le="2"}', values: '0+50x20' }
      - { series: 'stemma_http_write_duration_seconds_bucket{protocol="otlp",le="5"}', values: '0+100x20' }
      - { series: 'stemma_http_write_duration_seconds_bucket{protocol="otlp",le="+Inf"}', values: '0+100x20' }
    promql_expr_test:
      - eval_time: 12m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaQueriesFailing"}', value: 1 }, { labels: '{alertname="StemmaWritesSlow"}', value: 1 }]
  - name: damage that was found before the first scrape warns for an hour
    interval: 1m
    input_series:
      - { series: 'stemma_store_damage_total{instance="n9"}', values: '40x70' }
      - { series: 'process_start_time_seconds{instance="n9"}', values: '0x70' }
    promql_expr_test:
      - eval_time: 1m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: [{ labels: '{alertname="StemmaDamage"}', value: 1 }]
      - eval_time: 61m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="StemmaAbsent"})
        exp_samples: []
  - name: control is down if it is active and no node reaches it
    interval: 1m
    input_series:
      - { series: 'stemma_control_active{instance="c0"}', values: '1x30' }
      - { series: 'stemma_node_control_silence_seconds{instance="n0"}', values: '0+60x30' }
      - { series: 'stemma_node_control_silence_seconds{instance="n1"}', values: '2x9 60+60x20' }
    promql_expr_test:
      - eval_time: 9m
        expr: count(ALERTS{alertstate="firing", alertname="StemmaControlDown"})
        exp_samples: []
      - eval_time: 16m
        expr: count(ALERTS{alertstate="firing", alertname="StemmaControlDown"})
        exp_samples: [{ labels: '{}', value: 1 }]
  - name: a disk is failing though its node has nothing to write
    interval: 1m
    input_series:
      - { series: 'stemma_store_disk_failing{instance="n0"}', values: '0x9 1x5' }
      - { series: 'stemma_node_health{instance="n0",health="failed"}', values: '1x15' }
    promql_expr_test:
      - eval_time: 3m
        expr: count(ALERTS{alertstate="firing", alertname="StemmaDiskFailing"})
        exp_samples: [{ labels: '{}', value: 1 }]
      - eval_time: 14m
        expr: count(ALERTS{alertstate="firing", alertname="StemmaDiskFailing"})
        exp_samples: [{ labels: '{}', value: 1 }]
  - name: only the side of a partition that sees the most nodes says that rows have one copy
    interval: 1m
    input_series:
      - { series: 'stemma_cluster_nodes_up{instance="n0"}', values: '2x20' }
      - { series: 'stemma_cluster_bytes_on_one_copy{instance="n0"}', values: '9x20' }
      - { series: 'stemma_cluster_nodes_up{instance="n1"}', values: '4x20' }
      - { series: 'stemma_node_health{instance="n1",health="ok"}', values: '1x20' }
      - { series: 'stemma_cluster_bytes_on_one_copy{instance="n1"}', values: '0x9 9x10' }
      - { series: 'stemma_node_health{instance="n2",health="unreachable"}', values: '1x20' }
      - { series: 'stemma_repair_one_copy_wants{instance="n2"}', values: '1x20' }
    promql_expr_test:
      - eval_time: 9m
        expr: count(ALERTS{alertstate="firing", alertname="StemmaRowsOnOneCopy"})
        exp_samples: []
      - eval_time: 16m
        expr: count(ALERTS{alertstate="firing", alertname="StemmaRowsOnOneCopy"})
        exp_samples: [{ labels: '{}', value: 1 }]
  - name: the last node says that rows have one copy, though it reaches no peer
    interval: 1m
    input_series:
      - { series: 'stemma_cluster_nodes_up{instance="n0"}', values: '1x10' }
      - { series: 'stemma_cluster_bytes_on_one_copy{instance="n0"}', values: '9x10' }
      - { series: 'stemma_node_health{instance="n0",health="unreachable"}', values: '1x10' }
      - { series: 'stemma_node_health{instance="n0",health="ok"}', values: '0x10' }
    promql_expr_test:
      - eval_time: 5m
        expr: count(ALERTS{alertstate="firing", alertname="StemmaRowsOnOneCopy"})
        exp_samples: [{ labels: '{}', value: 1 }]
  - name: each trouble of the ruler pages once it has lasted
    interval: 1m
    input_series:
      - { series: 'stemma_ruler_evaluations_total{instance="n0"}', values: '0+100x40' }
      - { series: 'stemma_ruler_evaluations_refused_total{instance="n0"}', values: '0x10 0+10x30' }
      - { series: 'stemma_ruler_stalled_groups{instance="n0"}', values: '0x10 1x30' }
      - { series: 'stemma_ruler_unreadable_shards{instance="n0"}', values: '0x40' }
      - { series: 'stemma_ruler_iterations_total{instance="n0"}', values: '0+20x40' }
      - { series: 'stemma_ruler_iterations_skipped_total{instance="n0"}', values: '0x10 0+2x30' }
      - { series: 'stemma_ruler_notifications_total{instance="n0",alertmanager="a"}', values: '0+5x40' }
      - { series: 'stemma_ruler_notifications_failed_total{instance="n0",alertmanager="a"}', values: '0x10 0+5x30' }
      - { series: 'stemma_ruler_alerts_unsent_total{instance="n1"}', values: '0x10 0+1x30' }
    promql_expr_test:
      - eval_time: 14m
        expr: ALERTS{alertstate="firing", alertname=~"StemmaRuler.*"}
        exp_samples: []
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"StemmaRuler.*"})
        exp_samples:
          - { labels: '{alertname="StemmaRulerRefused"}', value: 1 }
          - { labels: '{alertname="StemmaRulerStalled"}', value: 1 }
          - { labels: '{alertname="StemmaRulerBehind"}', value: 1 }
          - { labels: '{alertname="StemmaRulerCannotNotify"}', value: 2 }
