# Prometheus alert rules. Scrape every node's HTTP port in a job named "kiloshard".
groups:
  - name: kiloshard
    rules:
      - alert: KiloshardNodeDown
        expr: up{job="kiloshard"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer. See the runbook in docs/operations.md.'
      - alert: KiloshardShardUnavailable
        expr: count by (shard) (max_over_time(kiloshard_agent_backends[1h])) unless count by (shard) (kiloshard_agent_backends)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'No agent serves {{ $labels.shard }}. Run kiloshard status. After a shard remove, this alert ends within an hour.'
      - alert: KiloshardUnavailableErrors
        expr: sum(rate(kiloshard_proxy_errors_total{sqlstate=~"53...|08..."}[5m])) / sum(rate(kiloshard_proxy_statement_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'Over 1% of the statements fail because a shard is overloaded or unavailable.'
      - alert: KiloshardSlowShard
        expr: histogram_quantile(0.99, sum by (shard, le) (rate(kiloshard_agent_sampled_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The p99 of short statements and commits on {{ $labels.shard }} is {{ $value | humanizeDuration }}.'
      - alert: KiloshardLoadShedding
        expr: sum by (shard) (rate(kiloshard_agent_rejected_statements_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.shard }} rejects statements with 53300. Look at the waits in pg_stat_activity.'
      - alert: KiloshardMissingStandby
        expr: kiloshard_agent_missing_standbys > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'A standby of {{ $labels.shard }} does not stream. Run kiloshard status.'
      - alert: KiloshardReplicationLag
        expr: kiloshard_agent_replication_lag_bytes > 1e9 or kiloshard_agent_replication_lag_seconds > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'A standby of {{ $labels.shard }} is behind in its replay, which prolongs a failover.'
      - alert: KiloshardUnresolvedTransaction
        expr: kiloshard_agent_oldest_prepared_seconds > 90
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'A prepared transaction holds locks on {{ $labels.shard }}. Bring back the decision shards that kiloshard status names.'
      - alert: KiloshardWraparound
        expr: kiloshard_agent_xid_age > 8e8 or kiloshard_agent_multixact_age > 8e8
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: 'Vacuum does not keep up on {{ $labels.shard }}. See "Vacuum and wraparound" in docs/operations.md.'
      - alert: KiloshardNoClusterClock
        expr: kiloshard_clock_width_seconds > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The cluster clock of {{ $labels.instance }} is missing or imprecise, which delays writes.'
      - alert: KiloshardNoMetadataLeader
        expr: max(kiloshard_metadata_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'ZooKeeper has no quorum. There is no failover, and inserts fail once the leased IDs run out.'
      - alert: KiloshardBackupFailing
        expr: kiloshard_backup_failing > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: 'The backup makes no progress. Run kiloshard status.'
      - alert: KiloshardSlotLost
        expr: kiloshard_slots_lost > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'A replication slot has lost changes. See pg_replication_slots.'
