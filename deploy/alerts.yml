# Example Prometheus rules for Tallow. They assume that nodes are scraped under the job name "tallow",
# at least once a minute. alerts_test.yml tests each of them.
groups:
  - name: tallow
    rules:
      # A dead cluster has no metrics to compare with anything, and no targets either if they are discovered.
      - alert: TallowOutage
        expr: absent(tallow_primaries > 0 or tallow_standby > 0)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node that can be scraped serves a partition. Run tallow status."}
      - alert: TallowPartitionsUnavailable
        expr: max(tallow_cluster_partitions_unavailable) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} partitions don't serve. tallow status names whom they wait for."}
      - alert: TallowControllersSilent
        expr: min(tallow_controller_silence_seconds) > 30
        labels: {severity: page}
        annotations: {summary: "No node hears the controllers. Traffic goes on, but nothing can fail over."}
      - alert: TallowControllerDown
        expr: max(tallow_cluster_controllers_absent) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "A controller is absent, so one more loss may stop failovers. tallow status names it."}
      - alert: TallowStoreDamaged
        expr: tallow_damaged_stores > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} found its data damaged. Check its disk, then delete its damaged/ folder."}
      - alert: TallowNodeHasProblem
        expr: tallow_problems > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} reports a problem. tallow status describes it."}
      - alert: TallowNodeStalled
        expr: tallow_stalled_seconds > 30
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has done nothing for {{ $value }} s."}
      - alert: TallowDiskHung
        expr: tallow_disk_hung > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A read or sync of {{ $labels.instance }}'s disk has hung. Its partitions have failed over."}
      - alert: TallowReplicasDisagree
        expr: increase(tallow_audits_disputed_total[1h]) > 0 or increase(tallow_quarantines_total[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "A replica's data could not be trusted. The log of {{ $labels.instance }} names the partition."}
      - alert: TallowWritesRefused
        expr: rate(tallow_refused_writes_total[3m]) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses writes: its disk is full, or a sorted set is at its limit."}
      - alert: TallowNodeDown
        expr: up{job="tallow"} == 0
        for: 2m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: TallowNodeNotJoined
        expr: up{job="tallow"} == 1 unless on (instance) (tallow_primaries or tallow_gateway_connections)
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} runs, but has not joined the cluster. Its /readyz says why."}
      - alert: TallowNodeCutFromControllers
        expr: tallow_controller_silence_seconds > 30 unless on () min(tallow_controller_silence_seconds) > 30
        for: 2m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} does not hear the controllers, though other nodes do."}
      - alert: TallowPartitionsDegraded
        expr: max(tallow_cluster_partitions_degraded) > 0
        for: 20m
        labels: {severity: warn}
        annotations: {summary: "{{ $value }} partitions have had fewer than three replicas in sync for 20 minutes."}
      - alert: TallowSlowWrites
        expr: histogram_quantile(0.99, rate(tallow_request_seconds_bucket{kind="write"}[5m])) > 0.02
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "Writes on {{ $labels.instance }} have a p99 above 20 ms. Compare tallow_log_sync_seconds."}
      - alert: TallowNodeLimps
        expr: avg_over_time(tallow_limping[10m]) > 0.25
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} is much slower than its peers. Its log says in what way."}
      - alert: TallowBackupLagging
        expr: tallow_backup_lag_entries > 100000
        for: 10m
        labels: {severity: warn}
        annotations: {summary: "A follower of {{ $labels.instance }} is {{ $value }} entries behind."}
      - alert: TallowDiskFilling
        expr: tallow_disk_free_bytes / tallow_disk_size_bytes < 0.2
        for: 10m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} has less than a fifth of its disk free."}
      - alert: TallowMemoryOverBudget
        expr: process_resident_memory_bytes{job="tallow"} > 1.1 * tallow_memory_budget_bytes
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} uses more memory than its budget."}
      - alert: TallowClockSkew
        expr: abs(tallow_clock_skew_seconds) > 5
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value }} s from the cluster's time."}
      - alert: TallowArchiveLagging
        expr: min(tallow_archive_lag_seconds and tallow_archives > 0) >= 30
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The archive's newest instant is {{ $value }} s old. See the output of tallow archive."}
      - alert: TallowStandbyLagging
        expr: min(tallow_standby_lag_seconds and tallow_standby_promotable > 0) >= 30
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A promotion would now lose {{ $value }} s of writes. The standby's tallow status says why."}
      - alert: TallowStandbyNotPromotable
        expr: max(tallow_standby) > max(tallow_standby_promotable)
        for: 10m
        labels: {severity: warn}
        annotations: {summary: "The standby has no instant to go on from yet. Its tallow status says what it waits for."}
      - alert: TallowArchiveGap
        expr: max(tallow_archive_gaps) > max(tallow_archive_gaps offset 15m)
        labels: {severity: warn}
        annotations: {summary: "The archive has a new gap, in which no instant can be restored. tallow status says when."}
      - alert: TallowArchiveGone
        expr: max(tallow_archives) < max(max_over_time(tallow_archives[6h]))
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "No node knows of an archive that ran lately. Start it again, unless it was retired."}
