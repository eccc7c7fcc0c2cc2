# Tests of alerts.yml, for `promtool test rules`. Each lists all the alerts that fire.
# Samples and evaluations come once a minute, which is Prometheus's default.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: every node dies
    interval: 1m
    input_series:
      - {series: 'up{job="tallow",instance="n1"}', values: 1x4 0x25}
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x4 stale}
    promql_expr_test:
      - expr: &firing 'group by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TallowOutage"}', value: 1}, {labels: '{alertname="TallowNodeDown"}', value: 1}]
  - name: every target disappears
    interval: 1m
    input_series:
      - {series: 'up{job="tallow",instance="n1"}', values: 1x4 stale}
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x4 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TallowOutage"}', value: 1}]
  - name: every node waits for the controllers
    interval: 1m
    input_series:
      - {series: 'up{job="tallow",instance="n1"}', values: 1x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TallowOutage"}', value: 1}, {labels: '{alertname="TallowNodeNotJoined"}', value: 1}]
  - name: no node leads anything
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TallowOutage"}', value: 1}]
  - name: partitions do not serve
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_cluster_partitions_unavailable{job="tallow",instance="n1"}', values: 0 3x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TallowPartitionsUnavailable"}', value: 1}]
  - name: a disk hangs
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_disk_hung{job="tallow",instance="n1"}', values: 0 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TallowDiskHung"}', value: 1}]
  - name: a node limps now and then
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_limping{job="tallow",instance="n1"}', values: 1 0 1 0 1 0 1 0 1 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples: [{labels: '{alertname="TallowNodeLimps"}', value: 1}]
  - name: no node hears the controllers
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_controller_silence_seconds{job="tallow",instance="n1"}', values: 0+60x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TallowControllersSilent"}', value: 1}]
  - name: one node does not hear them
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_controller_silence_seconds{job="tallow",instance="n1"}', values: 0+60x9}
      - {series: 'tallow_controller_silence_seconds{job="tallow",instance="n2"}', values: 0x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TallowNodeCutFromControllers"}', value: 1}]
  - name: a controller dies
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_cluster_controllers_absent{job="tallow",instance="n1"}', values: 0 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: [{labels: '{alertname="TallowControllerDown"}', value: 1}]
  - name: a store is found damaged
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_damaged_stores{job="tallow",instance="n1"}', values: 0 _ 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TallowStoreDamaged"}', value: 1}]
  - name: a node reports a problem
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_problems{job="tallow",instance="n1"}', values: 0 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: [{labels: '{alertname="TallowNodeHasProblem"}', value: 1}]
  - name: a node hangs
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_stalled_seconds{job="tallow",instance="n1"}', values: 0+60x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TallowNodeStalled"}', value: 1}]
  - name: an audit is disputed
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_audits_disputed_total{job="tallow",instance="n1"}', values: 0 0 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TallowReplicasDisagree"}', value: 1}]
  - name: a copy is quarantined
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_quarantines_total{job="tallow",instance="n1"}', values: 0 0 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TallowReplicasDisagree"}', value: 1}]
  - name: writes are refused
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_refused_writes_total{job="tallow",instance="n1"}', values: 0+10x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TallowWritesRefused"}', value: 1}]
  - name: replicas stay out of sync
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_cluster_partitions_degraded{job="tallow",instance="n1"}', values: 7x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 21m
        exp_samples: [{labels: '{alertname="TallowPartitionsDegraded"}', value: 1}]
  - name: writes are slow
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_request_seconds_bucket{job="tallow",instance="n1",kind="write",le="0.016"}', values: 0+10x20}
      - {series: 'tallow_request_seconds_bucket{job="tallow",instance="n1",kind="write",le="0.064"}', values: 0+100x20}
      - {series: 'tallow_request_seconds_bucket{job="tallow",instance="n1",kind="write",le="+Inf"}', values: 0+100x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples: [{labels: '{alertname="TallowSlowWrites"}', value: 1}]
  - name: a backup lags
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_backup_lag_entries{job="tallow",instance="n1"}', values: 200000x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples: [{labels: '{alertname="TallowBackupLagging"}', value: 1}]
  - name: a disk fills
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_disk_free_bytes{job="tallow",instance="n1"}', values: 10x20}
      - {series: 'tallow_disk_size_bytes{job="tallow",instance="n1"}', values: 100x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples: [{labels: '{alertname="TallowDiskFilling"}', value: 1}]
  - name: memory passes the budget
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'process_resident_memory_bytes{job="tallow",instance="n1"}', values: 120x20}
      - {series: 'tallow_memory_budget_bytes{job="tallow",instance="n1"}', values: 100x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TallowMemoryOverBudget"}', value: 1}]
  - name: a clock is behind
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'tallow_clock_skew_seconds{job="tallow",instance="n1"}', values: -9x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TallowClockSkew"}', value: 1}]
  - name: a standby takes long to fill, and later loses its link
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 0x40}
      - {series: 'tallow_standby{job="tallow",instance="n1"}', values: 1x40}
      - {series: 'tallow_standby_promotable{job="tallow",instance="n1"}', values: 0x14 1x25}
      - {series: 'tallow_standby_lag_seconds{job="tallow",instance="n1"}', values: 0x14 1x9 60+60x4 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples: [{labels: '{alertname="TallowStandbyNotPromotable"}', value: 1}]
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 28m
        exp_samples: [{labels: '{alertname="TallowStandbyLagging"}', value: 1}]
  - name: the archiver dies, and comes back
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x40}
      - {series: 'tallow_archives{job="tallow",instance="n1"}', values: 1x29 0x10}
      - {series: 'tallow_archive_lag_seconds{job="tallow",instance="n1"}', values: 0x15 60+60x4 0x20}
      - {series: 'tallow_archive_gaps{job="tallow",instance="n1"}', values: 0x20 1x8 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 19m
        exp_samples: [{labels: '{alertname="TallowArchiveLagging"}', value: 1}]
      - expr: *firing
        eval_time: 25m
        exp_samples: [{labels: '{alertname="TallowArchiveGap"}', value: 1}]
      - expr: *firing
        eval_time: 38m
        exp_samples: [{labels: '{alertname="TallowArchiveGone"}', value: 1}]
  - name: a quick restart raises nothing
    interval: 1m
    input_series:
      - {series: 'tallow_primaries{job="tallow",instance="n1"}', values: 5x30}
      - {series: 'up{job="tallow",instance="n1"}', values: 1x30}
      - {series: 'up{job="tallow",instance="n2"}', values: 1 0 1x28}
      - {series: 'tallow_primaries{job="tallow",instance="n2"}', values: 5 stale 5x28}
      - {series: 'tallow_cluster_controllers_absent{job="tallow",instance="n1"}', values: 0 1 0x28}
      - {series: 'tallow_cluster_partitions_degraded{job="tallow",instance="n1"}', values: 0 9 9 0x27}
      - {series: 'tallow_controller_silence_seconds{job="tallow",instance="n1"}', values: 0x30}
      - {series: 'tallow_damaged_stores{job="tallow",instance="n1"}', values: 0x30}
      - {series: 'tallow_quarantines_total{job="tallow",instance="n1"}', values: 0x30}
    promql_expr_test:
      - expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])'
        eval_time: 30m
        exp_samples: []
