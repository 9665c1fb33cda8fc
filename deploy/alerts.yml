# Prometheus alert rules for one cluster that is scraped as the job "nomadtree".
# docs/operations/operations.md says what to do for each alert.
groups:
  - name: nomadtree
    rules:
      - alert: NodeDown
        expr: up{job="nomadtree"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: ShardWithoutLeader
        expr: max by (shard) (nomadtree_shard_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} serves no requests"}
      - alert: ReplicaWaiting
        expr: nomadtree_shard_waiting == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not vote in shard {{ $labels.shard }}"}
      - alert: BackgroundTaskFailing
        expr: nomadtree_shard_failing_tasks > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A task of shard {{ $labels.shard }} keeps failing; see 'nomadtree cluster status'"}
      - alert: ReplicaLagging
        # It has not applied what was committed a minute ago, whatever the write rate.
        expr: >-
          nomadtree_shard_applied_index
          < on (shard) group_left max by (shard) (nomadtree_shard_commit_index offset 1m)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is over a minute behind in shard {{ $labels.shard }}"}
      - alert: FrequentElections
        expr: max by (shard) (delta(nomadtree_shard_term[15m])) > 10
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} keeps changing its leader"}
      - alert: AttemptsInDoubt
        expr: nomadtree_shard_prepared_attempts > 0 and changes(nomadtree_shard_prepared_attempts[2m]) == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} holds locks of undecided commits"}
      - alert: SlowVerdicts
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(nomadtree_verdict_latency_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 wait for verdicts is {{ $value | humanizeDuration }}"}
      - alert: RequestsRejected
        expr: rate(nomadtree_request_errors_total{code="OVERLOADED"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} rejects requests at an admission limit"}
      - alert: InternalErrors
        expr: increase(nomadtree_request_errors_total{code="INTERNAL"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} answers with internal errors"}
      - alert: ManyFailedTransactions
        expr: >-
          sum(increase(nomadtree_verdicts_total{status!="committed"}[15m]))
          > 100 + 0.05 * sum(increase(nomadtree_verdicts_total[15m]))
        labels: {severity: warning}
        annotations: {summary: "Over 5% of the transactions are refused or invalid"}
      - alert: OldPin
        expr: time() - nomadtree_shard_oldest_pin_timestamp_seconds > 45 * 86400
        labels: {severity: warning}
        annotations: {summary: "A device on shard {{ $labels.shard }} holds over 45 days of history"}
      - alert: OldGrantInUse
        expr: time() - nomadtree_shard_old_grant_commit_timestamp_seconds < 86400
        labels: {severity: warning}
        annotations: {summary: "A device on shard {{ $labels.shard }} commits under grants that it had over a week ago"}
      - alert: DiskAlmostFull
        expr: nomadtree_disk_available_bytes / nomadtree_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has under 20% of its disk left"}
      - alert: LongGarbageCollection
        expr: sum by (instance) (rate(jvm_gc_collection_seconds_sum{job="nomadtree"}[5m])) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} spends over 20% of its time collecting garbage"}
      - alert: SlowDisk
        expr: nomadtree_log_latency_seconds > 0.025
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Log writes or disk reads on {{ $labels.instance }} take {{ $value | humanizeDuration }}"}
      - alert: StoreQuarantined
        expr: nomadtree_quarantined_stores > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has quarantined a store that is corrupt, or has commits that its shard lost"}
      - alert: PeerLinkDown
        expr: nomadtree_relayed_peers > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches {{ $value }} peers only through another node"}
      - alert: CertificateExpiring
        expr: nomadtree_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 14 days"}
      - alert: WrongClock
        expr: abs(nomadtree_clock_error_seconds) > 1 and nomadtree_clock_confirmed == 1
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}"}
      - alert: TimeUnknown
        expr: nomadtree_clock_confirmed == 0 or nomadtree_clock_timestamp_lead_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot relate timestamps to the time"}
      - alert: TimeCorrected
        expr: max(nomadtree_clock_corrections) > max(max_over_time(nomadtree_clock_corrections[1h] offset 1h))
        labels: {severity: warning}
        annotations: {summary: "Timestamps had run ahead of the clocks, and their dates were corrected"}
      - alert: ArchiveLagging
        expr: nomadtree_shard_archive_lag_seconds > 10 or nomadtree_shard_archive_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} has commits that the archive lacks, or cannot reach it"}
      - alert: UnarchivedReplies
        expr: increase(nomadtree_unarchived_replies_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has answered without the archive"}
      - alert: ArchiveIncomplete
        expr: nomadtree_shard_archive_needs_base == 1
        labels: {severity: warning}
        annotations: {summary: "The archive lacks commits until the next base backup has finished"}
      - alert: ClusterStopped
        expr: max(nomadtree_shard_archive_stopped) == 1
        labels: {severity: critical}
        annotations: {summary: "The archive shows that this cluster is replaced or out of date"}
      - alert: BackupOverdue
        expr: >-
          time() - min(nomadtree_shard_last_backup_timestamp_seconds) > 2 * 86400
          or absent(nomadtree_shard_last_backup_timestamp_seconds)
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The cluster has no backup from the last two days"}
