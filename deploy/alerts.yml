# Prometheus rules for a Stemma cluster. Scrape the nodes as job "stemma" and the
# control processes as job "stemma-control". Evaluate these in a Prometheus that
# does not depend on the cluster, and give every target a "cluster" label, which each
# alert then has. docs/monitoring.md explains the scrape configuration.
groups:
  - name: stemma-rows
    rules:
      - alert: StemmaHole
        # A hole drops to zero while one of its holders is silent, so look back a while.
        expr: max by (cluster, job) (max_over_time(stemma_node_holes[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: No replica has some rows that may have been saved. Queries over them are refused.
          description: Run `stemma holes`.
      - alert: StemmaDoubt
        expr: max by (cluster, job) (stemma_node_doubts) > 0
        labels: { severity: critical }
        annotations:
          summary: Two members of a shard lost their memory together. Queries on it are refused, and perhaps writes.
          description: Run `stemma holes`.
      - alert: StemmaRulesUnconfirmed
        expr: max by (cluster, job) (stemma_node_unconfirmed_rules) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: A rebuild of control left the deletion or retention of {{ $value }} tenants unconfirmed. The rows in question get a 503, and none is purged.
          description: Run `stemma tenants confirm --dry-run`.
      - alert: StemmaRowsOnOneCopy
        # Every node exports the same stemma_cluster_ figures. A node's own wants count too, in case it has none of those.
        # A node that is cut off, alone or with a few others, takes live copies for lost. But if every node says that it is, they are all that is left.
        expr: |
          max by (cluster, job) ((stemma_cluster_bytes_on_one_copy > 0 or stemma_repair_one_copy_wants > 0)
            unless on (cluster, job, instance) (stemma_node_health{health="unreachable"} == 1
                and on (cluster, job) stemma_node_health{health!="unreachable"} == 1
              or stemma_cluster_nodes_up < on (cluster, job) group_left () max by (cluster, job) (stemma_cluster_nodes_up)))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Some rows are on only one live node.
          description: Stop nothing. Run `stemma status`, and bring back any node that is down.
      - alert: StemmaRowsOnTwoCopies
        expr: min by (cluster, job) (stemma_cluster_three_copies) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some rows have lacked their third copy, or their third zone, for half an hour.
          description: "`stemma status` says how much, and what the heal is waiting for."
      - alert: StemmaHealStalled
        expr: max by (cluster, job) (stemma_cluster_heal_bytes_left) > 0 and max by (cluster, job) (stemma_cluster_heal_eta_seconds) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A node has {{ $value | humanize1024 }}B of rows to fetch, and is not fetching them.
          description: "`stemma status` names the node and the cause."
      - alert: StemmaMoveStuck
        # Late rows always leave a little to move, so that alone is no sign of trouble.
        expr: min by (cluster, job) (stemma_cluster_bytes_to_move) > 0 and max by (cluster, job) (stemma_cluster_warnings) > 0
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize1024 }}B is still to be moved, and status has had a warning for six hours."
          description: "`stemma status` says what has nowhere to go."
      - alert: StemmaOldWant
        # The metric leaves out the wants that a stand-in defers on purpose. StemmaStandIn covers those.
        expr: stemma_repair_oldest_want_seconds > 600
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has lacked rows for {{ $value | humanizeDuration }}."
          description: Run `stemma status` for the rate and the time left. Refilling a disk takes longer than this.

  - name: stemma-clients
    rules:
      - alert: StemmaAbsent
        # A node that has left service discovery has no `up` at all, so compare with the last day.
        expr: |
          group by (cluster) (max_over_time(up{job="stemma"}[1d])) unless max by (cluster) (up{job="stemma"}) == 1
            or absent_over_time(up{job="stemma"}[1d])
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No node of the cluster answers, or none is being scraped.
          description: Start the nodes, or correct the scrape configuration.
      - alert: StemmaNoRowsSaved
        expr: |
          sum by (cluster, job) (rate(stemma_http_rows_saved_total[5m])) == 0
            and sum by (cluster, job) (rate(stemma_http_rows_saved_total[1d])) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The cluster has saved no row for ten minutes.
          description: If nothing else fires, writes do not arrive. Look at the load balancer and at the senders' logs.
      - alert: StemmaWritesDenied
        # More than half, so that one customer's old token pages nobody.
        expr: |
          sum by (cluster, job) (rate(stemma_http_denied_requests_total{access="write"}[5m]))
            > sum by (cluster, job) (rate(stemma_http_write_requests_total[5m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Most writes are refused for their token or tenant. Prometheus drops such rows.
          description: Compare `stemma credentials list` with the nodes' tokens.json, and check the gateway's token.
      - alert: StemmaWritesSlow
        expr: histogram_quantile(0.9, sum by (cluster, job, le) (rate(stemma_http_write_duration_seconds_bucket{protocol!="import"}[5m]))) > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A tenth of the writes take {{ $value | humanizeDuration }} or more.
          description: Run `stemma status`. If it has converged, the nodes are overloaded.
      - alert: StemmaQueriesFailing
        expr: |
          sum by (cluster, job) (rate(stemma_http_read_requests_total{code="503"}[5m]))
            / sum by (cluster, job) (rate(stemma_http_read_requests_total[5m])) > 0.05
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of queries time out or are told to retry."
          description: Run `stemma status`, and look for "slow query" in the nodes' logs.
      - alert: StemmaQueriesRefused
        expr: sum by (cluster, job) (rate(stemma_query_refused_total[5m])) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: Queries are refused for lack of coverage.
          description: Each refusal names its cause. Run `stemma status`.
      - alert: StemmaWritesFailing
        expr: |
          sum by (cluster, job) (rate(stemma_http_write_requests_total{code="503"}[5m]))
            / sum by (cluster, job) (rate(stemma_http_write_requests_total[5m])) > 0.01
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
      - alert: StemmaNodeLostRows
        # The heal may be over in seconds, but a node whose disk does not outlast a restart will lose them again.
        expr: stemma_node_started_without_rows == 1 and time() - process_start_time_seconds < 3600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} started on an empty, old or damaged disk."
          description: If nobody replaced the disk, make sure that --dir and --bucket are on a volume that lasts.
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
        expr: sum by (cluster, job) (stemma_node_stand_in_shards) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Stand-ins hold {{ $value }} seats, so older rows there have two copies.
          description: Start the node that is away, or run `stemma forget` to replace it now.
      - alert: StemmaMixedVersions
        expr: count by (cluster) (count by (cluster, version) (stemma_build_info)) > 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} versions have been running for a day."
          description: Finish the upgrade. `stemma status` says which nodes run which.
      - alert: StemmaCertificateExpiring
        expr: min by (cluster, job) (stemma_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: A certificate expires in {{ $value | humanizeDuration }}. Nobody can reach its process after that.
          description: Run `stemma credentials renew`, and copy the directory to every machine; or replace the files of --tls-cert.
      - alert: StemmaCredentialsBroken
        expr: stemma_credentials_broken == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot load a file of its credentials, and would not start again."
          description: Its log names the file. The last good one stays in use until it is mended.
      - alert: StemmaLimitsBroken
        expr: stemma_limits_file_broken == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot load its file of limits, and would not start again."
          description: Its log names the line. The last good limits stay in force until it is mended.
      - alert: StemmaBug
        expr: increase(stemma_caught_panics_total[1h]) > 0 or (stemma_caught_panics_total > 0 unless stemma_caught_panics_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: A request or a rule has failed on {{ $labels.instance }} by a bug in Stemma.
          description: Look for "has failed by a bug" in its log, and report that line, which has the stack.
      - alert: StemmaControlDown
        expr: |
          group by (cluster) (stemma_node_shards or stemma_control_active)
            unless max by (cluster) (stemma_control_active) == 1
            or min by (cluster) (stemma_node_control_silence_seconds) > 15
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No control process is active, or no node reaches it. Running nodes carry on, but one that starts takes no writes.
          description: Restart no node until control is back.
      - alert: StemmaControlProcessDown
        expr: sum by (cluster) (stemma_control_ready) < max by (cluster) (stemma_control_processes)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Only {{ $value }} control processes are ready. The loss of another may stop control.
          description: Start the missing one, on an empty directory if its disk is gone.

  - name: stemma-disks
    rules:
      - alert: StemmaDiskFailing
        # A node with nothing to write knows only by its trial file.
        expr: stemma_store_disk_failing == 1 or max without (health) (stemma_node_health{health="failed"}) == 1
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
        # Damage that is found at a start comes before the first scrape, so there is no increase to see.
        expr: |
          increase(stemma_store_damage_total[1h]) > 0
            or stemma_store_damage_total > 0 and on (cluster, job, instance) time() - process_start_time_seconds < 3600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged parts, which repair replaces."
          description: If it recurs, drain the node and swap its disk.
      - alert: StemmaScrubOverdue
        # Twice the node's interval. A node that has never scrubbed counts from its start.
        expr: |
          time() - (stemma_store_last_scrub_timestamp_seconds > 0
            or process_start_time_seconds and stemma_store_last_scrub_timestamp_seconds == 0) > 2 * stemma_store_scrub_interval_seconds
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not finished a scrub for {{ $value | humanizeDuration }}."
          description: Run `stemma scrub` for it, and read its log.

  - name: stemma-ruler
    rules:
      - alert: StemmaRulerRefused
        expr: |
          sum by (cluster, job) (rate(stemma_ruler_evaluations_refused_total[5m]))
            / sum by (cluster, job) (rate(stemma_ruler_evaluations_total[5m])) > 0.01
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: The cluster refuses {{ $value | humanizePercentage }} of the evaluations of tenants' rules. Their alerts can neither fire nor resolve.
          description: Run `stemma status` and `stemma holes`. `stemma rules list --tenant NAME` shows each rule's error.
      - alert: StemmaRulerStalled
        expr: max by (cluster, job) (stemma_ruler_stalled_groups + stemma_ruler_unreadable_shards) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Some rule groups, or their state, cannot be read. They are not evaluated, or run as they were before a change.
          description: Run `stemma status` and `stemma holes`.
      - alert: StemmaRulerBehind
        expr: rate(stemma_ruler_iterations_skipped_total[5m]) > 0.01 * rate(stemma_ruler_iterations_total[5m])
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} skips evaluations of rule groups, which leaves gaps in their recordings."
          description: Look for slow queries with call=rule in its log, and lengthen their intervals or add nodes.
      - alert: StemmaRulerCannotNotify
        expr: |
          rate(stemma_ruler_notifications_failed_total[5m]) > 0.1 * rate(stemma_ruler_notifications_total[5m])
            or rate(stemma_ruler_alerts_unsent_total[5m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Tenants' alerts from {{ $labels.instance }} do not reach Alertmanager.
          description: Check that the node has --alertmanager-url. Its log has the error.
