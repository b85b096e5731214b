# For "promtool test rules". In each case all is well for 20 minutes, and then it is not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'bastion_has_master{job="c", instance="a"}', values: 1 0x59}
      - {series: 'bastion_has_master{job="c", instance="b"}', values: 1x20 0x39}
    alert_rule_test:
      - {alertname: BastionNoMaster, eval_time: 20m}
      - alertname: BastionNoMaster
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: page}
            exp_annotations: {summary: "c has no master. 'bastion status' says what it waits for."}

  - interval: 1m # every process dies
    input_series:
      - {series: 'bastion_has_master{job="c", instance="a"}', values: 1x20 stale}
    alert_rule_test:
      - {alertname: BastionNoMaster, eval_time: 20m}
      - alertname: BastionNoMaster
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: page}
            exp_annotations: {summary: "c has no master. 'bastion status' says what it waits for."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_awaits_vouch{job="c", instance="a"}', values: 0x60}
      - {series: 'bastion_replica_awaits_vouch{job="c", instance="b"}', values: 0x20 1x39}
    alert_rule_test:
      - {alertname: BastionAwaitsVouch, eval_time: 20m}
      - alertname: BastionAwaitsVouch
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: c, severity: page}
            exp_annotations:
              summary: "Too few replicas of c can show that their disks are current. Start the missing ones, or run the 'bastion vouch' that 'bastion status' gives."

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_has_witness{job="c", instance="a"}', values: 1x20 0x39}
    alert_rule_test:
      - {alertname: BastionNoWitness, eval_time: 20m}
      - alertname: BastionNoWitness
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "a has no witness, so it will not count at once after a restart. Its log says why."}

  - interval: 1m
    input_series:
      - {series: 'up{job="c", instance="a"}', values: 1x20 0x39}
      - {series: 'bastion_ready{job="c", instance="a"}', values: 1x20}
      - {series: 'up{job="other", instance="z"}', values: 0x60}
    alert_rule_test:
      - {alertname: BastionProcessDown, eval_time: 20m}
      - alertname: BastionProcessDown
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "a does not answer scrapes."}

  - interval: 1m
    input_series:
      - {series: 'up{job="c", instance="a"}', values: 1x20 0x1560}
      - {series: 'bastion_ready{job="c", instance="a"}', values: 1x20}
    alert_rule_test:
      - alertname: BastionProcessDown
        eval_time: 26h
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "a does not answer scrapes."}

  - interval: 1m
    input_series:
      - {series: 'bastion_spare_replicas{job="c", instance="a"}', values: 1x20 0x39}
    alert_rule_test:
      - {alertname: BastionNoSpareReplica, eval_time: 20m}
      - alertname: BastionNoSpareReplica
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: page}
            exp_annotations: {summary: "c stops if one more replica fails."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_state{job="c", replica="r1", state="follower"}', values: 1x60}
      - {series: 'bastion_replica_state{job="c", replica="r2", state="unproven"}', values: _x15 1x44}
    alert_rule_test:
      - {alertname: BastionReplicaOut, eval_time: 20m}
      - alertname: BastionReplicaOut
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, replica: r2, severity: ticket}
            exp_annotations: {summary: "Replica r2 is unreachable or has not caught up."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_state{job="c", replica="r1", state="follower"}', values: 1x60}
      - {series: 'bastion_replica_state{job="c", replica="r2", state="halted"}', values: _x21 1x38}
    alert_rule_test:
      - {alertname: BastionReplicaHalted, eval_time: 20m}
      - alertname: BastionReplicaHalted
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: c, replica: r2, severity: page}
            exp_annotations: {summary: "Replica r2 has halted, and keeps its data. 'bastion status' says why."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_audit_disagreements_total{job="c", instance="a"}', values: 0x20 1x39}
    alert_rule_test:
      - {alertname: BastionStatesDiffer, eval_time: 20m}
      - alertname: BastionStatesDiffer
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: c, severity: page}
            exp_annotations: {summary: "An audit has found that the replicas of c differ. Stop any upgrade."}

  - interval: 1m
    input_series:
      - {series: 'bastion_refusals{job="c", instance="a"}', values: 0x20 1x39}
    alert_rule_test:
      - {alertname: BastionReplicaRefused, eval_time: 20m}
      - alertname: BastionReplicaRefused
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: ticket}
            exp_annotations: {summary: "A replica of c is not who it claims to be. 'bastion status' says which, and what to do."}

  - interval: 1m
    input_series:
      - {series: 'bastion_lag_entries{job="c", replica="r2"}', values: 10x20 9000x39}
    alert_rule_test:
      - {alertname: BastionReplicaLagging, eval_time: 20m}
      - alertname: BastionReplicaLagging
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, replica: r2, severity: ticket}
            exp_annotations: {summary: "Replica r2 is 9000 entries behind."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_elections_won_total{job="c", instance="a"}', values: 0x10 5x9 6+1x39}
    alert_rule_test:
      - {alertname: BastionFrequentElections, eval_time: 20m}
      - alertname: BastionFrequentElections
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: ticket}
            exp_annotations: {summary: "c changes master more often than a rolling restart explains."}

  - interval: 1m
    input_series:
      - {series: 'bastion_master_change_cachers_seconds_bucket{job="c", instance="a", le="0.064"}', values: 0+1000x20 20000+900x40}
      - {series: 'bastion_master_change_cachers_seconds_bucket{job="c", instance="a", le="4.096"}', values: 0+1000x60}
      - {series: 'bastion_master_change_cachers_seconds_bucket{job="c", instance="a", le="+Inf"}', values: 0+1000x60}
    alert_rule_test:
      - {alertname: BastionWritesWaitForCachers, eval_time: 20m}
      - alertname: BastionWritesWaitForCachers
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: ticket}
            exp_annotations: {summary: "Clients that do not answer are holding up writes. 'bastion slow' names them."}

  - interval: 1m
    input_series:
      - {series: 'bastion_master_change_commit_seconds_bucket{job="c", instance="a", le="0.064"}', values: 0+1000x20 20000+900x40}
      - {series: 'bastion_master_change_commit_seconds_bucket{job="c", instance="a", le="4.096"}', values: 0+1000x60}
      - {series: 'bastion_master_change_commit_seconds_bucket{job="c", instance="a", le="+Inf"}', values: 0+1000x60}
    alert_rule_test:
      - {alertname: BastionSlowCommits, eval_time: 20m}
      - alertname: BastionSlowCommits
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: page}
            exp_annotations: {summary: "Commits are slow in c: look at its disks, its network and 'bastion top'."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_log_write_seconds_bucket{job="c", instance="a", le="0.064"}', values: 0+1000x20 20000+900x40}
      - {series: 'bastion_replica_log_write_seconds_bucket{job="c", instance="a", le="4.096"}', values: 0+1000x60}
      - {series: 'bastion_replica_log_write_seconds_bucket{job="c", instance="a", le="+Inf"}', values: 0+1000x60}
    alert_rule_test:
      - {alertname: BastionSlowDisk, eval_time: 20m}
      - alertname: BastionSlowDisk
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "The log's disk on a is slow."}

  - interval: 1m
    input_series:
      - {series: 'bastion_master_sessions_expired_total{job="c", instance="a"}', values: 0+100x20 2000+2000x39}
      - {series: 'bastion_sessions{job="c", instance="a"}', values: 90000x60}
    alert_rule_test:
      - {alertname: BastionSessionsExpiring, eval_time: 20m}
      - alertname: BastionSessionsExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: page}
            exp_annotations: {summary: "More than 5% of the sessions of c have expired, and lost their locks."}

  - interval: 1m
    input_series:
      - {series: 'bastion_proxy_errors_total{job="c", code="conflict"}', values: 0+600x60}
      - {series: 'bastion_proxy_errors_total{job="c", code="limit"}', values: 0x20 0+600x39}
    alert_rule_test:
      - {alertname: BastionRefusingRequests, eval_time: 20m}
      - alertname: BastionRefusingRequests
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, code: limit, severity: ticket}
            exp_annotations: {summary: "c refuses requests (limit). 'bastion top' shows who asks most."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_unread_files{job="c", instance="a"}', values: 0x30 2x29}
    alert_rule_test:
      - {alertname: BastionUnreadFiles, eval_time: 20m}
      - alertname: BastionUnreadFiles
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: page}
            exp_annotations: {summary: "a cannot read some files from its cell's only disk. Its log names them."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_quarantine_bytes{job="c", instance="a"}', values: 0x30 5000x29}
    alert_rule_test:
      - {alertname: BastionDataSetAside, eval_time: 20m}
      - alertname: BastionDataSetAside
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "a has set damaged data aside. Check its disk, and delete the copy once it is not needed."}

  - interval: 1m
    input_series:
      - {series: 'bastion_proxy_connections{job="c", instance="a"}', values: 15000x20 18000x39}
      - {series: 'bastion_proxy_max_connections{job="c", instance="a"}', values: 19000x60}
    alert_rule_test:
      - {alertname: BastionProxyNearlyFull, eval_time: 20m}
      - alertname: BastionProxyNearlyFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "a is nearly full. Add a proxy."}

  - interval: 1m
    input_series:
      - {series: 'bastion_certificate_expiry_timestamp_seconds{job="c", instance="a"}', values: 1211400x60}
    alert_rule_test:
      - {alertname: BastionCertificateExpiring, eval_time: 20m}
      - alertname: BastionCertificateExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "The certificate of a expires within two weeks."}

  - interval: 1m
    input_series:
      - {series: 'bastion_proxy_tunnelled{job="c", instance="a"}', values: 0x9 1 1 0x9 1x20}
    alert_rule_test:
      - {alertname: BastionProxyTunnelled, eval_time: 11m}
      - alertname: BastionProxyTunnelled
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "a reaches the master only through a follower. Check the network between them."}

  - interval: 1m
    input_series:
      - {series: 'bastion_footprint_bytes{job="c", instance="a", resource="disk"}', values: 70x20 99x39}
      - {series: 'bastion_cap_bytes{job="c", instance="a", resource="disk"}', values: 100x60}
      - {series: 'bastion_replica_disk_capacity_bytes{job="c", instance="a"}', values: 300x60}
      - {series: 'bastion_replica_state{job="c", instance="a", replica="r1", state="full"}', values: _x21 1x39}
    alert_rule_test:
      - {alertname: BastionCellNearlyFull, eval_time: 20m}
      - {alertname: BastionCellFull, eval_time: 20m}
      - {alertname: BastionDiskTooSmall, eval_time: 20m}
      - {alertname: BastionDiskFull, eval_time: 20m}
      - alertname: BastionCellNearlyFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, resource: disk, severity: ticket}
            exp_annotations: {summary: "The files of c take over 80% of its disk cap."}
      - alertname: BastionCellFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, resource: disk, severity: page}
            exp_annotations: {summary: "c is at its disk cap, where it refuses to grow."}
      - alertname: BastionDiskTooSmall
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "a has less than four times the files' size of its disk."}
      - alertname: BastionDiskFull
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, replica: r1, severity: page}
            exp_annotations: {summary: "Replica r1 is waiting for room on its disk."}

  - interval: 1m # another program fills a at once and c slowly, the replica itself fills b, and d is well
    input_series:
      - {series: 'bastion_replica_disk_free_bytes{job="c", instance="a"}', values: 500e6x20 5e6x69}
      - {series: 'bastion_replica_disk_capacity_bytes{job="c", instance="a"}', values: 501e6x20 6e6x69}
      - {series: 'bastion_replica_disk_free_bytes{job="c", instance="b"}', values: 50e9x20 9e9x69}
      - {series: 'bastion_replica_disk_capacity_bytes{job="c", instance="b"}', values: 100e9x90}
      - {series: 'bastion_replica_disk_free_bytes{job="c", instance="c"}', values: 100e9x19 100e9-1e9x70}
      - {series: 'bastion_replica_disk_capacity_bytes{job="c", instance="c"}', values: 101e9x19 101e9-1e9x70}
      - {series: 'bastion_replica_disk_free_bytes{job="c", instance="d"}', values: 100e9-1e8x90}
      - {series: 'bastion_replica_disk_capacity_bytes{job="c", instance="d"}', values: 101e9x90}
    alert_rule_test:
      - {alertname: BastionDiskNearlyFull, eval_time: 20m}
      - alertname: BastionDiskNearlyFull
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: c, instance: a, severity: ticket}
            exp_annotations: {summary: "The disk of a is nearly full, or will be within two hours."}
          - exp_labels: {job: c, instance: b, severity: ticket}
            exp_annotations: {summary: "The disk of b is nearly full, or will be within two hours."}
          - exp_labels: {job: c, instance: c, severity: ticket}
            exp_annotations: {summary: "The disk of c is nearly full, or will be within two hours."}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_in_office_seconds{job="c", predecessor="r1", reason="r1 resigned because its disk is slow", sick="true"}', values: 0+60x30}
      - {series: 'bastion_replica_in_office_seconds{job="d", predecessor="r1", reason="r1 resigned because it was asked to", sick="false"}', values: 0+60x30}
    alert_rule_test:
      - alertname: BastionMasterWasSick
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: c, predecessor: r1, reason: r1 resigned because its disk is slow, severity: ticket}
            exp_annotations: {summary: "c has a new master: r1 resigned because its disk is slow."}
      - {alertname: BastionMasterWasSick, eval_time: 20m}

  - interval: 1m
    input_series:
      - {series: 'bastion_replica_round_trip_seconds{job="c", instance="r1", peer="r2"}', values: 0.001x20}
      - {series: 'bastion_replica_round_trip_seconds{job="c", instance="r2", peer="r1"}', values: 0.001x20}
      - {series: 'bastion_replica_round_trip_seconds{job="c", instance="r1", peer="r3"}', values: 0.001x10 0.04x10}
      - {series: 'bastion_replica_round_trip_seconds{job="c", instance="r2", peer="r3"}', values: 0.001x10 0.04x10}
      - {series: 'bastion_replica_round_trip_seconds{job="c", instance="r3", peer="r1"}', values: 0.001x10 0.04x10}
      - {series: 'bastion_replica_round_trip_seconds{job="c", instance="r3", peer="r2"}', values: 0.001x10 0.04x10}
    alert_rule_test:
      - {alertname: BastionReplicaSlow, eval_time: 9m}
      - alertname: BastionReplicaSlow
        eval_time: 18m
        exp_alerts:
          - exp_labels: {job: c, peer: r3, severity: ticket}
            exp_annotations: {summary: "Replica r3 of c answers all the others slowly."}

  - interval: 1m
    input_series:
      - {series: 'bastion_session_memory_bytes{job="c", instance="a"}', values: 9e8x20 1.2e9x39}
      - {series: 'bastion_session_memory_bytes{job="small", instance="a"}', values: 4e8x20 6e8x39}
      - {series: 'bastion_cap_bytes{job="small", instance="a", resource="memory"}', values: 7.5e8x59}
      - {series: 'bastion_session_pool_bytes{job="small", instance="a", resource="memory"}', values: 1e9x59}
      - {series: 'bastion_session_pool_bytes{job="c", instance="a", resource="memory"}', values: 2147483648x59}
    alert_rule_test:
      - {alertname: BastionSessionMemoryHigh, eval_time: 20m}
      - alertname: BastionSessionMemoryHigh
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: ticket}
            exp_annotations: {summary: "The sessions of c hold half of the memory that they may."}
          - exp_labels: {job: small, severity: ticket}
            exp_annotations: {summary: "The sessions of small hold half of the memory that they may."}

  - interval: 1m
    input_series:
      - {series: 'bastion_zone_loss_survivable{job="c", instance="a", zone_lost="east"}', values: 1x20 0x39}
      - {series: 'bastion_zone_loss_survivable{job="c", instance="a", zone_lost="west"}', values: 1x60}
    alert_rule_test:
      - {alertname: BastionZoneIsCritical, eval_time: 25m}
      - alertname: BastionZoneIsCritical
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, zone_lost: east, severity: ticket}
            exp_annotations: {summary: "c would not survive the loss of zone east."}

  - interval: 30m
    input_series:
      - {series: 'bastion_replica_backups_sent_total{job="c", instance="a"}', values: 0 1x56}
      - {series: 'bastion_replica_backups_sent_total{job="c", instance="b"}', values: 0x57}
    alert_rule_test:
      - {alertname: BastionNoRecentBackup, eval_time: 25h}
      - alertname: BastionNoRecentBackup
        eval_time: 27h
        exp_alerts:
          - exp_labels: {job: c, severity: ticket}
            exp_annotations: {summary: "No replica of c has sent a backup in the last day."}

  # A proxy that is cut off has not heard that r5 was removed. r2 is really out.
  - interval: 1m
    input_series:
      - {series: 'bastion_has_master{job="c", instance="r1"}', values: 1x60}
      - {series: 'bastion_replica_state{job="c", instance="r1", replica="r2", state="unreachable"}', values: _x15 1x44}
      - {series: 'bastion_has_master{job="c", instance="p"}', values: 1x14 0x44}
      - {series: 'bastion_replica_state{job="c", instance="p", replica="r2", state="unreachable"}', values: _x15 1x44}
      - {series: 'bastion_replica_state{job="c", instance="p", replica="r5", state="unreachable"}', values: _x15 1x44}
      - {series: 'bastion_has_master{job="masterless", instance="p"}', values: 1x14 0x44}
      - {series: 'bastion_replica_state{job="masterless", instance="p", replica="r5", state="unreachable"}', values: _x15 1x44}
    alert_rule_test:
      - {alertname: BastionReplicaOut, eval_time: 20m}
      - alertname: BastionReplicaOut
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, replica: r2, severity: ticket}
            exp_annotations: {summary: "Replica r2 is unreachable or has not caught up."}
          - exp_labels: {job: masterless, replica: r5, severity: ticket}
            exp_annotations: {summary: "Replica r5 is unreachable or has not caught up."}

  - interval: 1m # the master changes, and with it the series
    input_series:
      - {series: 'bastion_tenant_share{job="c", instance="a", rank="1", resource="disk"}', values: 0.1x20 0.5x9 stale}
      - {series: 'bastion_tenant_share{job="c", instance="b", rank="1", resource="disk", principal="alice"}', values: _x31 0.5x29}
    alert_rule_test:
      - {alertname: BastionTenantLarge, eval_time: 20m}
      - alertname: BastionTenantLarge
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: c, resource: disk, severity: ticket}
            exp_annotations: {summary: "One principal has over 40% of the disk of c. 'bastion status' names it."}

  - interval: 1m # a follower is busy throughout
    input_series:
      - {series: 'bastion_replica_is_master{job="c", instance="a"}', values: 1x60}
      - {series: 'bastion_replica_is_master{job="c", instance="b"}', values: 0x60}
      - {series: 'bastion_busy_seconds_total{job="c", instance="a", part="planner"}', values: 0+20x20 457+57x39}
      - {series: 'bastion_busy_seconds_total{job="c", instance="b", part="coordinator"}', values: 0+57x60}
    alert_rule_test:
      - {alertname: BastionMasterBusy, eval_time: 20m}
      - alertname: BastionMasterBusy
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: c, severity: ticket}
            exp_annotations: {summary: "The master of c has little time to spare. 'bastion top' shows who asks most."}

  - interval: 1m # one mirror stalls, the runner of another dies, and a third is never whole
    input_series:
      - {series: 'bastion_mirror_confirmed_timestamp_seconds{job="m", instance="a", path="/stalled"}', values: 0+60x20 1200x39}
      - {series: 'bastion_mirror_confirmed_timestamp_seconds{job="m", instance="b", path="/dead"}', values: 0+60x20 stale}
      - {series: 'bastion_mirror_confirmed_timestamp_seconds{job="m", instance="b", path="/well"}', values: 0+60x20 stale}
      - {series: 'bastion_mirror_confirmed_timestamp_seconds{job="m", instance="c", path="/well"}', values: 0+60x60}
      - {series: 'bastion_mirror_whole{job="m", instance="c", path="/well"}', values: 1x60}
      - {series: 'bastion_mirror_whole{job="m", instance="d", path="/new"}', values: _x20 0x39}
    alert_rule_test:
      - {alertname: BastionMirrorLagging, eval_time: 20m}
      - {alertname: BastionMirrorNotWhole, eval_time: 20m}
      - alertname: BastionMirrorLagging
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: m, path: /stalled, severity: ticket}
            exp_annotations: {summary: "The mirror of /stalled in m is over a minute behind its source."}
          - exp_labels: {job: m, path: /dead, severity: ticket}
            exp_annotations: {summary: "The mirror of /dead in m is over a minute behind its source."}
      - alertname: BastionMirrorNotWhole
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: m, path: /new, severity: ticket}
            exp_annotations: {summary: "The mirror of /new in m is not known to be one state of its source."}
