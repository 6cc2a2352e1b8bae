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
      - { series: 'bursa_cluster_degraded{instance="a"}', values: 0x30 }
      - { series: 'bursa_cluster_critical_zones{instance="a"}', values: 0x30 }
      - { series: 'bursa_audit_ok{instance="a"}', values: 1x30 }
      - { series: 'bursa_audit_age_seconds{instance="a"}', values: 15x30 }
      - { series: 'bursa_cluster_mismatched_shards{instance="a"}', values: 0x30 }
      - { series: 'bursa_disk_free_bytes{instance="a"}', values: 1000000-1x30 }
      - { series: 'bursa_history_cache_bytes{instance="a"}', values: 1000x30 }
      - { series: 'bursa_history_cache_required_bytes{instance="a"}', values: 800x30 }
      - { series: 'bursa_last_backup_age_seconds{instance="a"}', values: 86400+60x30 }
      - { series: 'bursa_last_backup_age_seconds{instance="b"}', values: 172800+60x30 }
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
      - { series: 'bursa_cluster_degraded{instance="a"}', values: 1x30 }
      - { series: 'bursa_cluster_critical_zones{instance="a"}', values: 1x30 }
      - { series: 'bursa_audit_ok{instance="a"}', values: 0x30 }
      - { series: 'bursa_audit_age_seconds{instance="a"}', values: 0+60x30 }
      - { series: 'bursa_cluster_mismatched_shards{instance="a"}', values: 1 0x29 }
      - { series: 'bursa_disk_free_bytes{instance="a"}', values: 1000000-1000x30 }
      - { series: 'bursa_disk_full{instance="a"}', values: 1x30 }
      - { series: 'bursa_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x30 }
      - { series: 'bursa_node_fault{instance="a",cause="slow_disk"}', values: 1x30 }
      - { series: 'bursa_node_fault{instance="a",cause="slow_cpu"}', values: 0x30 }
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
      - { series: 'bursa_last_backup_age_seconds{instance="a"}', values: 93601+60x30 }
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
          - { labels: '{alertname="BursaClusterDegraded"}', value: 1 }
          - { labels: '{alertname="BursaZoneRedundancyLost"}', value: 1 }
          - { labels: '{alertname="BursaDiskFull"}', value: 1 }
          - { labels: '{alertname="BursaDiskFilling"}', value: 1 }
          - { labels: '{alertname="BursaDiskDaysLeft"}', value: 1 }
          - { labels: '{alertname="BursaDamageFound"}', value: 1 }
          - { labels: '{alertname="BursaDamageUnrepaired"}', value: 1 }
          - { labels: '{alertname="BursaArchiveFailing"}', value: 1 }
          - { labels: '{alertname="BursaArchiveBehind"}', value: 1 }
          - { labels: '{alertname="BursaArchiveDamaged"}', value: 1 }
          - { labels: '{alertname="BursaBackupOverdue"}', value: 1 }
          - { labels: '{alertname="BursaCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="BursaNodeFault"}', value: 1 }
          - { labels: '{alertname="BursaDiskStalled"}', value: 1 }
          - { labels: '{alertname="BursaHistoryCacheOutgrown"}', value: 1 }
          - { labels: '{alertname="BursaNodeUnavailable"}', value: 1 }

  - name: lasting overload raises an alert, and a burst does not
    interval: 15s
    input_series:
      - { series: 'bursa_shard_shed_transfers_total{instance="a",shard="0"}', values: 0+100x20 }
      - { series: 'bursa_shard_queueing_delay_seconds{instance="a",shard="1"}', values: 1.5x20 }
      - { series: 'bursa_shard_shed_transfers_total{instance="a",shard="2"}', values: 0x17 5000x2 }
      - { series: 'bursa_shard_queueing_delay_seconds{instance="a",shard="2"}', values: 0.5x17 3x2 }
      - { series: 'bursa_gateway_shed_transfers_total{instance="b",shard="3"}', values: 0+100x20 }
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertname="BursaShardOverloaded",alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{shard="0"}', value: 1 }
          - { labels: '{shard="1"}', value: 1 }
          - { labels: '{shard="3"}', value: 1 }

  - name: the alert for a leaderless shard keeps firing when the last node fails
    interval: 15s
    input_series:
      - { series: 'bursa_shards{instance="a"}', values: 2x7 stale }
      - { series: 'bursa_replica_is_leader{instance="a",shard="0"}', values: 0x7 stale }
    alert_rule_test:
      - alertname: BursaShardLeaderless
        eval_time: 1m45s
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: 2 shard(s) have no leader.
              description: Bring back a majority of the shard's nodes. bursa status names the shard.
      - alertname: BursaShardLeaderless
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No replica can be scraped, so no shard is known to have a leader.
              description: Bring back a majority of the shard's nodes. bursa status names the shard.

  - name: the failure of every node at once raises a critical alert after 30 s
    interval: 15s
    input_series:
      - { series: 'bursa_shards{instance="a"}', values: 1x3 stale }
      - { series: 'bursa_replica_is_leader{instance="a",shard="0"}', values: 1x3 stale }
    promql_expr_test:
      - { expr: 'ALERTS{severity="critical",alertstate="firing"}', eval_time: 1m15s, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 1m30s
        exp_samples:
          - { labels: '{alertname="BursaShardLeaderless"}', value: 1 }
