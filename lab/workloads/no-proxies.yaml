# Run this with --proxies 0. The master is cut off from its clients, then from one follower, and
# then paused. The cuts come first: after an election, the grace period would hide lost sessions.
# The fleet has a tenth of the main job's sessions and changes.
name: no-proxies
seed: 1
warmup: 10s
duration: 80s

filesets:
  configs: {count: 2000,  size: {median: 2KiB, sigma: 1}, per_dir: 100}
  state:   {count: 30000, size: {median: 700, sigma: 1.2}}

locksets:
  shards: {count: 300}

groups:
  workers:
    sessions: 8100
    ephemeral: {dirs: 80, size: 200}
    ops:
      - {op: read,   on: configs, rate: 20000, zipf: 1.1, working_set: 5}
      - {op: leader, on: shards,  rate: 4000,  zipf: 0.8, working_set: 2, watch: true}
      - {op: write,  on: configs, rate: 5}
  masters:
    sessions: 900
    elect: {on: shards, hold: 10m, check: true}
    ops:
      - {op: write, on: state, rate: 400, zipf: 0.99}
      - {op: cas,   on: state, rate: 95,  zipf: 0.7, offset: 15000}

events:
  - {at: 5s,  do: cut_master_from_proxies, for: 15s}
  - {at: 30s, do: cut_link, for: 15s}
  - {at: 55s, do: pause_master, for: 15s}
