# Every operation, and the faults that take most work to drive a peer through.
name: peers
seed: 7
warmup: 1s
duration: 6s

filesets:
  hot:     {count: 6, size: {fixed: 16}, per_dir: 3, absent: 0.3}
  routing: {count: 1, size: {fixed: 256KiB}}

locksets:
  shards: {count: 2}
  jobs:   {count: 3}

groups:
  workers:
    sessions: 6
    ephemeral: {dirs: 1, size: 20}
    churn: {rate: 1}
    ops:
      - {op: read,   on: routing, rate: 10, working_set: 1, watch: true}
      - {op: leader, on: shards,  rate: 10, working_set: 1, watch: true}
      - {op: check,  on: shards,  rate: 10, stale: 0.3}
  masters:
    sessions: 4
    elect: {on: shards, hold: 0.5s, check: true}
    ops:
      - {op: list, on: workers, rate: 10, working_set: 1, watch: true}
  tools:
    sessions: 4
    ops:
      - {op: read,   on: hot,  rate: 50}
      - {op: list,   on: hot,  rate: 10}
      - {op: write,  on: hot,  rate: 10}
      - {op: cas,    on: hot,  rate: 10}
      - {op: delete, on: hot,  rate: 10}
      - {op: lock,   on: jobs, rate: 10, hold: 100ms, shared: 0.5}

events:
  - {at: 0.1s, do: publish, on: routing, item: 0}
  - {at: 0.5s, do: freeze_clients, group: masters, count: 1, for: 0.5s}
  - {at: 0.5s, do: wipe_replica, for: 0.2s}
  - {at: 2s,   do: kill_master, for: 0.5s}
  - {at: 4s,   do: pause_master, for: 1s}
