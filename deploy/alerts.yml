# Prometheus alerts for Bastion. They take one scrape job to be one cell, with all
# its replicas and proxies. README.md says what to do about each.
groups:
  - name: bastion
    rules:
      - alert: BastionNoMaster
        # A process that is down has no series, so its job must be remembered.
        expr: max by (job) (max_over_time(bastion_has_master[7d])) unless max by (job) (bastion_has_master) == 1
        for: 15s # well within the 45 s for which clients keep their locks
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} has no master. 'bastion status' says what it waits for."

      - alert: BastionAwaitsVouch
        expr: max by (job) (bastion_replica_awaits_vouch) == 1
        labels: {severity: page}
        annotations:
          summary: "Too few replicas of {{ $labels.job }} can show that their disks are current. Start the missing ones, or run the 'bastion vouch' that 'bastion status' gives."

      - alert: BastionNoWitness
        expr: bastion_replica_has_witness == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no witness, so it will not count at once after a restart. Its log says why."

      - alert: BastionProcessDown
        expr: up == 0 and on (job, instance) (max_over_time(bastion_ready[1d]) or max_over_time(ALERTS{alertname="BastionProcessDown"}[1d]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: BastionNoSpareReplica
        expr: min by (job) (bastion_spare_replicas) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} stops if one more replica fails."

      - alert: BastionZoneIsCritical
        # All go by the master's word, but one that is cut off from the master has none.
        expr: max by (job, zone_lost) (bastion_zone_loss_survivable) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} would not survive the loss of zone {{ $labels.zone_lost }}."

      - alert: BastionReplicaOut
        # A process that cannot reach a replica which others can is no witness against it.
        # Nor is one that is cut off from the master: it may list a replica that has been removed.
        expr: >
          max by (job, replica) (
            bastion_replica_state{state=~"unproven|behind|refused"}
            or (bastion_replica_state{state="unreachable"}
              unless on (job, replica) (bastion_replica_state{state!="unreachable"} and on (job, instance) bastion_has_master == 1)
              unless on (job, instance) (bastion_has_master == 0 and on (job) bastion_has_master == 1)))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} is unreachable or has not caught up."

      - alert: BastionLinkDown
        expr: >
          max by (job, instance, replica) (
            bastion_replica_state{state="unreachable"} and on (job, instance) bastion_has_master == 1
            and on (job, replica) (bastion_replica_state{state!="unreachable"} and on (job, instance) bastion_has_master == 1))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach replica {{ $labels.replica }}, though others can."

      - alert: BastionNotReady
        expr: bastion_ready == 0 and on (job) bastion_has_master == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot serve clients, though its cell has a master. Its /readyz says why."

      - alert: BastionReplicaHalted
        expr: max by (job, replica) (bastion_replica_state{state="halted"})
        labels: {severity: page}
        annotations:
          summary: "Replica {{ $labels.replica }} has halted, and keeps its data. 'bastion status' says why."

      - alert: BastionStatesDiffer
        expr: sum by (job) (increase(bastion_replica_audit_disagreements_total[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: "An audit has found that the replicas of {{ $labels.job }} differ. Stop any upgrade."

      - alert: BastionReplicaRefused
        expr: max by (job) (bastion_refusals) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A replica of {{ $labels.job }} is not who it claims to be. 'bastion status' says which, and what to do."

      - alert: BastionReplicaLagging
        expr: min by (job, replica) (bastion_lag_entries) > 5000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} is {{ $value }} entries behind."

      - alert: BastionFrequentElections
        expr: sum by (job) (increase(bastion_replica_elections_won_total[15m])) > 6
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} changes master more often than a rolling restart explains."

      - alert: BastionMasterWasSick
        expr: max by (job, predecessor, reason) (bastion_replica_in_office_seconds{sick="true"} < 900)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} has a new master: {{ $labels.reason }}."

      - alert: BastionReplicaSlow
        expr: |
          min by (job, peer) (bastion_replica_round_trip_seconds)
            > on (job) group_left 3 * quantile by (job) (0.2, bastion_replica_round_trip_seconds) + 0.006
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.peer }} of {{ $labels.job }} answers all the others slowly."

      - alert: BastionWritesWaitForCachers
        expr: histogram_quantile(0.99, sum by (job, le) (rate(bastion_master_change_cachers_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Clients that do not answer are holding up writes. 'bastion slow' names them."

      - alert: BastionSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(bastion_master_change_commit_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Commits are slow in {{ $labels.job }}: look at its disks, its network and 'bastion top'."

      - alert: BastionSlowDisk
        expr: histogram_quantile(0.99, rate(bastion_replica_log_write_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The log's disk on {{ $labels.instance }} is slow."

      - alert: BastionSessionsExpiring
        expr: >-
          sum by (job) (increase(bastion_master_sessions_expired_total[5m]))
          > 10 + 0.05 * max by (job) (max_over_time(bastion_sessions[10m]))
        labels: {severity: page}
        annotations:
          summary: "More than 5% of the sessions of {{ $labels.job }} have expired, and lost their locks."

      - alert: BastionProxyTunnelled
        expr: bastion_proxy_tunnelled > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reaches the master only through a follower. Check the network between them."

      - alert: BastionRefusingRequests
        expr: sum by (job, code) (rate(bastion_proxy_errors_total{code=~"overloaded|limit"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} refuses requests ({{ $labels.code }}). 'bastion top' shows who asks most."

      - alert: BastionDataSetAside
        expr: bastion_replica_quarantine_bytes > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has set damaged data aside. Check its disk, and delete the copy once it is not needed."

      - alert: BastionUnreadFiles
        expr: bastion_replica_unread_files > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot read some files from its cell's only disk. Its log names them."

      - alert: BastionCellNearlyFull
        expr: max by (job, resource) (bastion_footprint_bytes / bastion_cap_bytes) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The files of {{ $labels.job }} take over 80% of its {{ $labels.resource }} cap."

      - alert: BastionCellFull
        expr: max by (job, resource) (bastion_footprint_bytes / bastion_cap_bytes) > 0.97
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} is at its {{ $labels.resource }} cap, where it refuses to grow."

      - alert: BastionTenantLarge
        expr: max by (job, resource) (bastion_tenant_share) > 0.4
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "One principal has over 40% of the {{ $labels.resource }} of {{ $labels.job }}. 'bastion status' names it."

      - alert: BastionMasterBusy
        expr: max by (job) (rate(bastion_busy_seconds_total[5m]) and on (job, instance) bastion_replica_is_master == 1) > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The master of {{ $labels.job }} has little time to spare. 'bastion top' shows who asks most."

      - alert: BastionDiskTooSmall
        expr: bastion_footprint_bytes{resource="disk"} > ignoring (resource) bastion_replica_disk_capacity_bytes / 4
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has less than four times the files' size of its disk."

      - alert: BastionDiskNearlyFull
        # The capacity leaves out what other programs take, so it shrinks with the room that they leave.
        expr: >
          bastion_replica_disk_free_bytes < clamp_min(bastion_replica_disk_capacity_bytes / 10, 256 * 2^20)
          or predict_linear(bastion_replica_disk_free_bytes[1h], 2 * 3600) < 0 and bastion_replica_disk_free_bytes offset 1h
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within two hours."

      - alert: BastionDiskFull
        expr: max by (job, replica) (bastion_replica_state{state="full"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Replica {{ $labels.replica }} is waiting for room on its disk."

      - alert: BastionProxyNearlyFull
        expr: bastion_proxy_connections > 0.9 * bastion_proxy_max_connections
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is nearly full. Add a proxy."

      - alert: BastionCertificateExpiring
        expr: bastion_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."

      - alert: BastionSessionMemoryHigh
        # One principal alone stops caching at 57% of a pool.
        expr: >
          max by (job) (bastion_session_memory_bytes) > min by (job) (bastion_session_pool_bytes{resource="memory"}) / 2
          or max by (job) (bastion_session_disk_bytes) > min by (job) (bastion_session_pool_bytes{resource="disk"}) / 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The sessions of {{ $labels.job }} hold half of the memory that they may."

      - alert: BastionMirrorLagging
        # Scrape the runners of one destination as a job of their own. If all have died, the last time is remembered.
        expr: time() - max by (job, path) (max_over_time(bastion_mirror_confirmed_timestamp_seconds[1d])) > 60
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The mirror of {{ $labels.path }} in {{ $labels.job }} is over a minute behind its source."

      - alert: BastionMirrorNotWhole
        expr: max by (job, path) (bastion_mirror_whole) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The mirror of {{ $labels.path }} in {{ $labels.job }} is not known to be one state of its source."

      - alert: BastionNoRecentBackup
        expr: sum by (job) (increase(bastion_replica_backups_sent_total[1d])) == 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "No replica of {{ $labels.job }} has sent a backup in the last day."
