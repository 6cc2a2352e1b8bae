# Example Prometheus alert rules for one cluster whose nodes are scraped as the job `bursa`.
# Each description says what to do. docs/operating.md lists the metrics.
groups:
  - name: bursa
    rules:
      - alert: BursaAuditMismatch
        expr: bursa_audit_ok == 0
        labels: { severity: critical }
        annotations:
          summary: Balances, fees and receipts in flight do not sum to the supply.
          description: >-
            Stop accepting transfers, keep every state directory and log, and confirm with bursa audit.

      - alert: BursaAuditMissing
        expr: absent(bursa_audit_age_seconds < 300)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No audit has completed recently.
          description: An audit needs every shard. Look for one without a leader in bursa status.

      # Digests are comparable only when a poll finds two replicas at one log index, so a mismatch
      # is not visible in every scrape.
      - alert: BursaReplicaMismatch
        expr: max_over_time(bursa_cluster_mismatched_shards[1h]) > 0 or bursa_replica_stopped == 1
        labels: { severity: critical }
        annotations:
          summary: A replica differs from its peers or has stopped on a broken invariant.
          description: >-
            Keep every state directory and log. If bursa status says diverged, choose a history
            (docs/recovery.md). If one replica has stopped, copy its state directory and start that node with
            --recover.

      # Counting leaders also finds a shard that has no replica left to report it. If no replica is
      # scraped, the difference is empty, so `absent` keeps the same alert active with the value -1.
      - alert: BursaShardLeaderless
        expr: >
          max(bursa_shards) - sum(max by (shard) (bursa_replica_is_leader)) > 0
          or -absent(bursa_replica_is_leader)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ if lt $value 0.0 }}No replica can be scraped, so no shard is known to have a leader.
            {{- else }}{{ $value }} shard(s) have no leader.{{ end }}
          description: Bring back a majority of the shard's nodes. bursa status names the shard.

      # The bound covers save to credit, in the destination's blocks. This age is in the source's blocks
      # and lasts until the acknowledgement, so the threshold is twice the bound.
      - alert: BursaReceiptOverdue
        expr: >
          max by (shard) (bursa_shard_oldest_receipt_age_blocks)
          > 2 * scalar(max(bursa_shard_delay_bound_blocks))
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A receipt from shard {{ $labels.shard }} is unacknowledged after {{ $value }} blocks."
          description: >-
            The label is the source shard. The dashboard's heat map shows the destination, which is down, cut
            off or halted.

      - alert: BursaPairHalted
        expr: max by (shard) (bursa_shard_halted_pairs) > 0
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has halted a pair."
          description: >-
            If bursa status shows a shard as rewound, recover it (docs/recovery.md). Its pairs then resume by
            themselves.

      # A burst that is shed for some seconds is absorbed by the clients' resends.
      - alert: BursaShardOverloaded
        expr: >
          sum by (shard) (rate(bursa_shard_shed_transfers_total[1m])) > 0
          or sum by (shard) (rate(bursa_gateway_shed_transfers_total[1m])) > 0
          or max by (shard) (bursa_shard_queueing_delay_seconds) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} sheds transfers, or queues them for over a second."
          description: >-
            Check the shard in bursa top. Slow the heaviest payer, or give the leader's node more cores or
            fewer replicas.

      - alert: BursaClusterDegraded
        expr: max(bursa_cluster_degraded) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Some transfers may fail now, or after the failure of one node.
          description: bursa status names the cause. Stop or erase no node until it is gone.

      - alert: BursaZoneRedundancyLost
        expr: max(bursa_cluster_critical_zones) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The failure of any of {{ $value }} zone(s) would stop shards."
          description: Bring back the nodes that are down, or add nodes so that there are three zones.

      - alert: BursaDiskFull
        expr: bursa_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is below its disk reserve. A shard whose leader or majority is full refuses new transfers."
          description: Add disk space or nodes, or set an archive. Never delete files in the state directory.

      - alert: BursaDiskFilling
        expr: predict_linear(bursa_disk_free_bytes[1h], 24 * 3600) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "At the current rate, the disk of {{ $labels.instance }} is full within a day."
          description: Add disk space or nodes, or set an archive.

      - alert: BursaDiskDaysLeft
        expr: bursa_disk_left_seconds < 7 * 24 * 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "History fills the disk of {{ $labels.instance }} within a week."
          description: Add disk space or nodes, or set an archive.

      - alert: BursaDamageFound
        expr: increase(bursa_damaged_files_found_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged files. Check its disk."
          description: The node repairs the files by itself. Replace the disk if this recurs.

      - alert: BursaDamageUnrepaired
        expr: bursa_replica_damaged_files > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finds no intact copy of a file of shard {{ $labels.shard }}."
          description: >-
            Bring back the shard's other nodes, and erase none. Otherwise put an intact copy of the file into
            one node's state directory.

      - alert: BursaArchiveFailing
        expr: bursa_archive_failing == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive, and keeps history on its disk."
          description: bursa status shows the error, and for how many days the disks have space.

      - alert: BursaArchiveBehind
        expr: bursa_unarchived_segments > 200 and bursa_archive_enabled == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} segments on {{ $labels.instance }} wait for their upload."
          description: bursa status shows any error, and for how many days the disks have space.

      - alert: BursaArchiveDamaged
        expr: max by (shard) (bursa_replica_damaged_objects) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Archived history of shard {{ $labels.shard }} is damaged. Repair it from a backup."
          description: Run bursa cluster repair-archive --from BACKUP_URL.

      # For a daily backup. The age is infinite until the first one, also after a restore.
      - alert: BursaBackupOverdue
        expr: min(bursa_last_backup_age_seconds) > 26 * 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The cluster has no backup from the last 26 hours.
          description: Run bursa backup create URL, and find out why the scheduled backup fails.

      - alert: BursaCertificateExpiring
        expr: min(bursa_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A CA of the cluster expires within 30 days. Run bursa cluster rotate-ca.
          description: Follow "Replace the CA" in docs/operating.md.

      - alert: BursaNodeFault
        expr: bursa_node_fault == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers, or cut off from them: {{ $labels.cause }}."
          description: Check the disk, link or CPU that the cause names. Repair or drain the node.

      - alert: BursaDiskStalled
        expr: bursa_disk_stalled == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Writes on {{ $labels.instance }} hang or keep failing."
          description: Read the node's log. Free inodes, replace the disk or drain the node.

      - alert: BursaHistoryCacheOutgrown
        expr: bursa_history_cache_required_bytes > 0.9 * bursa_history_cache_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Random transfer ids outgrow the cache of {{ $labels.instance }}, and then each costs a disk read."
          description: Have clients send version 7 ids, or add memory (history_cache_mib) or nodes.

      - alert: BursaNodeUnavailable
        expr: up{job="bursa"} == 0 or bursa_node_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down, behind, or has a shard with no leader."
          description: Read the node's log, and restart it.
