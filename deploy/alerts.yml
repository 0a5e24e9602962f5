# Prometheus rules for a Stemma cluster. Scrape the nodes as job "stemma" and the
# control processes as job "stemma-control". Evaluate these in a Prometheus that
# does not depend on the cluster. docs/operations.md says what to do about each.
groups:
  - name: stemma-rows
    rules:
      - alert: StemmaHole
        # A hole drops to zero while one of its holders is silent, so look back a while.
        expr: max by (job) (max_over_time(stemma_node_holes[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: No replica has some rows that may have been saved. Queries over them are refused.
          description: Run `stemma holes`.
      - alert: StemmaDoubt
        expr: max by (job) (stemma_node_doubts) > 0
        labels: { severity: critical }
        annotations:
          summary: Two members of a shard lost their memory together. Queries on it are refused, and perhaps writes.
          description: Run `stemma holes`.
      - alert: StemmaRowsOnOneCopy
        # Every node exports the same stemma_cluster_ figures. A node's own wants count too, in case it has none of those.
        expr: max by (job) (stemma_cluster_bytes_on_one_copy) > 0 or max by (job) (stemma_repair_one_copy_wants) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Some rows are on only one live node.
          description: Stop nothing. Run `stemma status`, and bring back any node that is down.
      - alert: StemmaRowsOnTwoCopies
        expr: min by (job) (stemma_cluster_three_copies) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some rows have lacked their third copy, or their third zone, for half an hour.
          description: "`stemma status` says how much, and what the heal is waiting for."
      - alert: StemmaHealStalled
        expr: max by (job) (stemma_cluster_heal_bytes_left) > 0 and max by (job) (stemma_cluster_heal_eta_seconds) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A node has {{ $value | humanize1024 }}B of rows to fetch, and is not fetching them.
          description: "`stemma status` names the node and the cause."
      - alert: StemmaMoveStuck
        # Late rows always leave a little to move, so that alone is no sign of trouble.
        expr: min by (job) (stemma_cluster_bytes_to_move) > 0 and max by (job) (stemma_cluster_warnings) > 0
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize1024 }}B is still to be moved, and status has had a warning for six hours."
          description: "`stemma status` says what has nowhere to go."
      - alert: StemmaOldWant
        # A stand-in defers its wants on purpose, and StemmaStandIn covers it.
        expr: stemma_repair_oldest_want_seconds > 600 unless stemma_node_stand_in_shards > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has lacked rows for {{ $value | humanizeDuration }}."
          description: Run `stemma status` for the rate and the time left. Refilling a disk takes longer than this.
      - alert: StemmaQueriesRefused
        expr: sum by (job) (rate(stemma_query_refused_total[5m])) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: Queries are refused for lack of coverage.
          description: Each refusal names its cause. Run `stemma status`.
      - alert: StemmaWritesFailing
        expr: |
          sum by (job) (rate(stemma_http_write_requests_total{code="503"}[5m]))
            / sum by (job) (rate(stemma_http_write_requests_total[5m])) > 0.01
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of writes are told to retry."
          description: Run `stemma status`. If it has converged, the nodes are overloaded or short of memory.

  - name: stemma-nodes
    rules:
      - alert: StemmaNodeDown
        expr: up{job="stemma"} == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Start it again. If it is gone for good, run `stemma forget`.
      - alert: StemmaNodeUnwell
        expr: stemma_node_health{health!="ok"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but its health is {{ $labels.health }}."
          description: "`stemma status` gives the reason. Requests go round it, and others may be standing in."
      - alert: StemmaUnproven
        expr: stemma_node_unproven_shards > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} may not vouch for {{ $value }} shards."
          description: It waits for a partner. `stemma status` names it.
      - alert: StemmaStandIn
        expr: sum by (job) (stemma_node_stand_in_shards) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Stand-ins hold {{ $value }} seats, so older rows there have two copies.
          description: Start the node that is away, or run `stemma forget` to replace it now.
      - alert: StemmaMixedVersions
        expr: count(count by (version) (stemma_build_info)) > 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} versions have been running for a day."
          description: Finish the upgrade. `stemma status` says which nodes run which.
      - alert: StemmaCertificateExpiring
        expr: min by (job) (stemma_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: A certificate expires in {{ $value | humanizeDuration }}. No process will then reach another.
          description: Run `stemma credentials renew`, and copy the directory to every machine.
      - alert: StemmaControlDown
        expr: absent(stemma_control_active == 1)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No control process is active. Running nodes carry on, but none can start.
          description: Restart no node until control is back.

  - name: stemma-disks
    rules:
      - alert: StemmaDiskFailing
        expr: stemma_store_disk_failing == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk or bucket."
          description: "`stemma status` shows the error. Work resumes by itself once writes succeed."
      - alert: StemmaDiskSpace
        expr: stemma_store_disk_free_bytes / stemma_store_disk_total_bytes < 0.15
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
          description: Add nodes. Shortening the retention frees space only a day later.
      - alert: StemmaDamage
        expr: increase(stemma_store_damage_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged parts, which repair replaces."
          description: If it recurs, drain the node and swap its disk.
      - alert: StemmaScrubOverdue
        # Twice the default interval. A node that has never scrubbed counts from its start.
        expr: |
          time() - (stemma_store_last_scrub_timestamp_seconds > 0
            or process_start_time_seconds and stemma_store_last_scrub_timestamp_seconds == 0) > 14 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not finished a scrub for {{ $value | humanizeDuration }}."
          description: Run `stemma scrub` for it, and read its log.
