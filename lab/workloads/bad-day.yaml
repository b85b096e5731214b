# Tallowmere's fleet and traffic through three worse faults: 50,000 clients die at once,
# a replica comes back with an empty disk, and then the whole cell restarts.
name: bad-day
seed: 1
warmup: 20s
duration: 85s

filesets:
  configs:   {count: 20000,  size: {median: 2KiB, sigma: 1.5}, per_dir: 100}
  addresses: {count: 200000, size: {median: 200, sigma: 0.5}, absent: 0.1}
  state:     {count: 300000, size: {median: 700, sigma: 1.2}}
  bundles:   {count: 12000,  size: {median: 100KiB, sigma: 0.8}, per_dir: 100}

locksets:
  shards: {count: 3000}
  jobs:   {count: 5000}

groups:
  workers:
    sessions: 80000
    ephemeral: {dirs: 800, size: 200}
    churn: {rate: 20, crash: 0.05}
    ops:
      - {op: read,   on: configs,   rate: 200000, zipf: 1.1, working_set: 5}
      - {op: read,   on: addresses, rate: 150000, zipf: 0.9, working_set: 6}
      - {op: leader, on: shards,    rate: 40000,  zipf: 0.8, working_set: 2, watch: true}
      - {op: write,  on: addresses, rate: 500,    zipf: 0.6, offset: 1000}
      - {op: check,  on: shards,    rate: 2000,   zipf: 0.8, stale: 0.01}
  masters:
    sessions: 9000
    elect: {on: shards, hold: 10m, check: true}
    ops:
      - {op: list,  on: workers, rate: 9000, working_set: 1, watch: true}
      - {op: write, on: state,   rate: 3500, zipf: 0.99}
      - {op: cas,   on: state,   rate: 990,  zipf: 0.7, offset: 150000}
  tools:
    sessions: 1000
    ops:
      - {op: read,  on: bundles, rate: 1000, zipf: 1.0, working_set: 2}
      - {op: write, on: bundles, rate: 5,    zipf: 0.5}
      - {op: write, on: configs, rate: 5,    zipf: 0.5}
      - {op: lock,  on: jobs,    rate: 100,  zipf: 0.9, hold: 5s, shared: 0.2}

events:
  - {at: 2s,  do: crash_clients, group: workers, count: 50000}
  - {at: 20s, do: wipe_replica, for: 1s}
  - {at: 60s, do: kill_cell, for: 1s}
