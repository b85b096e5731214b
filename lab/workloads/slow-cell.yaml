# Every link is slow, and later every disk. No replica would be a better master than another.
# The fleet has a tenth of the main job's sessions and changes.
name: slow-cell
seed: 1
warmup: 10s
duration: 70s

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
  - {at: 5s,  do: slow_links, delay: 200ms, for: 20s}
  - {at: 40s, do: slow_disks, delay: 300ms, for: 20s}
