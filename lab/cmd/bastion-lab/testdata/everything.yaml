# Every operation, field and event of FORMAT.md, on a tiny fleet, but for the events of faults_test.go.
name: everything
seed: 7
warmup: 1s
duration: 18s

filesets:
  configs: {count: 40, size: {median: 300, sigma: 1}, per_dir: 10, absent: 0.2}
  hot:     {count: 6, size: {fixed: 16}, per_dir: 3}
  routing: {count: 2, size: {fixed: 1KiB}}

locksets:
  shards: {count: 2}
  jobs:   {count: 3}

groups:
  workers:
    sessions: 20
    ephemeral: {dirs: 2, size: 20}
    churn: {rate: 2, crash: 0.1}
    ops:
      - {op: read,   on: configs, rate: 500, zipf: 1.1, working_set: 4}
      - {op: read,   on: routing, rate: 50, working_set: 2, watch: true}
      - {op: leader, on: shards,  rate: 50, working_set: 1, watch: true}
      - {op: check,  on: shards,  rate: 20, stale: 0.3}
      - {op: check,  on: jobs,    rate: 20, stale: 0.3}
      - {op: write,  on: configs, rate: 10, zipf: 0.6, offset: 20, from: 1s, until: 15s}
  masters:
    sessions: 6
    elect: {on: shards, hold: 1s, check: true}
    ops:
      - {op: list, on: workers, rate: 20, working_set: 1, watch: true}
  tools:
    sessions: 6
    ops:
      - {op: read,   on: hot,  rate: 200}
      - {op: list,   on: hot,  rate: 50}
      - {op: write,  on: hot,  rate: 20}
      - {op: cas,    on: hot,  rate: 20}
      - {op: delete, on: hot,  rate: 20}
      - {op: lock,   on: jobs, rate: 20, hold: 100ms, shared: 0.5}

events:
  - {at: 0.5s, do: publish, on: routing, item: 1, every: 6s}
  - {at: 1s,   do: freeze_clients, group: masters, count: 2, for: 1s}
  - {at: 1s,   do: slow_disk, delay: 20ms, for: 1s}
  - {at: 1.5s, do: crash_clients, group: workers, count: 2, for: 1s}
  - {at: 2s,   do: kill_proxy, count: 1, for: 0.5s}
  - {at: 2.5s, do: pause_replica, count: 1, for: 0.5s}
  - {at: 3s,   do: pause_proxy, count: 1, for: 0.5s}
  - {at: 3s,   do: isolate_replica, count: 1, for: 0.5s}
  - {at: 4s,   do: kill_replica, count: 1, for: 0.2s}
  - {at: 6s,   do: kill_master, for: 0.5s}
  - {at: 8.5s, do: pause_master, for: 1s}
  - {at: 10.5s, do: isolate_master, for: 1s}
  - {at: 12s,  do: wipe_replica, for: 0.2s}
  - {at: 15s,  do: kill_cell, for: 0.2s}
