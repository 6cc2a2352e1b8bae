# Run with: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - { series: 'bursa_shards{instance="a"}', values: 1x30 }
      - { series: 'bursa_replica_is_leader{instance="a",shard="0"}', values: 1x30 }
      - { series: 'bursa_replica_is_leader{instance="b",shard="0"}', values: 0x30 }
      - { series: 'bursa_shard_oldest_receipt_age_blocks{instance="a",shard="0"}', values: 9x30 }
      - { series: 'bursa_shard_delay_bound_blocks{instance="a",shard="0"}', values: 8x30 }
      - { series: 'bursa_audit_ok{instance="a"}', values: 1x30 }
      - { series: 'bursa_audit_age_seconds{instance="a"}', values: 15x30 }
      - { series: 'bursa_cluster_mismatched_shards{instance="a"}', values: 0x30 }
      - { series: 'bursa_disk_free_bytes{instance="a"}', values: 1000000-1x30 }
      - { series: 'bursa_history_cache_bytes{instance="a"}', values: 1000x30 }
      - { series: 'bursa_history_cache_required_bytes{instance="a"}', values: 800x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 25m, exp_samples: [] }

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: 'bursa_shards{instance="a"}', values: 2x30 }
      - { series: 'bursa_replica_is_leader{instance="a",shard="0"}', values: 1x30 }
      - { series: 'bursa_shard_oldest_receipt_age_blocks{instance="a",shard="0"}', values: 17x30 }
      - { series: 'bursa_shard_delay_bound_blocks{instance="a",shard="0"}', values: 8x30 }
      - { series: 'bursa_shard_halted_pairs{instance="a",shard="0"}', values: 1x30 }
      - { series: 'bursa_audit_ok{instance="a"}', values: 0x30 }
      - { series: 'bursa_audit_age_seconds{instance="a"}', values: 0+60x30 }
      - { series: 'bursa_cluster_mismatched_shards{instance="a"}', values: 1 0x29 }
      - { series: 'bursa_disk_free_bytes{instance="a"}', values: 1000000-1000x30 }
      - { series: 'bursa_disk_full{instance="a"}', values: 1x30 }
      - { series: 'bursa_disk_stalled{instance="a"}', values: 1x30 }
      - { series: 'bursa_history_cache_bytes{instance="a"}', values: 1000x30 }
      - { series: 'bursa_history_cache_required_bytes{instance="a"}', values: 950x30 }
      - { series: 'bursa_disk_left_seconds{instance="a"}', values: 86400x30 }
      - { series: 'bursa_damaged_files_found_total{instance="a"}', values: 0 1x29 }
      - { series: 'bursa_replica_damaged_files{instance="a",shard="0"}', values: 1x30 }
      - { series: 'bursa_replica_damaged_objects{instance="a",shard="0"}', values: 1x30 }
      - { series: 'bursa_archive_enabled{instance="a"}', values: 1x30 }
      - { series: 'bursa_archive_failing{instance="a"}', values: 1x30 }
      - { series: 'bursa_unarchived_segments{instance="a"}', values: 500x30 }
      - { series: 'up{instance="b",job="bursa"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="BursaAuditMismatch"}', value: 1 }
          - { labels: '{alertname="BursaAuditMissing"}', value: 1 }
          - { labels: '{alertname="BursaReplicaMismatch"}', value: 1 }
          - { labels: '{alertname="BursaShardLeaderless"}', value: 1 }
          - { labels: '{alertname="BursaReceiptOverdue"}', value: 1 }
          - { labels: '{alertname="BursaPairHalted"}', value: 1 }
          - { labels: '{alertname="BursaDiskFull"}', value: 1 }
          - { labels: '{alertname="BursaDiskFilling"}', value: 1 }
          - { labels: '{alertname="BursaDiskDaysLeft"}', value: 1 }
          - { labels: '{alertname="BursaDamageFound"}', value: 1 }
          - { labels: '{alertname="BursaDamageUnrepaired"}', value: 1 }
          - { labels: '{alertname="BursaArchiveFailing"}', value: 1 }
          - { labels: '{alertname="BursaArchiveBehind"}', value: 1 }
          - { labels: '{alertname="BursaArchiveDamaged"}', value: 1 }
          - { labels: '{alertname="BursaDiskStalled"}', value: 1 }
          - { labels: '{alertname="BursaHistoryCacheOutgrown"}', value: 1 }
          - { labels: '{alertname="BursaNodeUnavailable"}', value: 1 }
