# Leaders with the shortest lease. Some die while the master stays, and must be replaced in about 3 s.
# The rest must then lose nothing under the faults of sick-master.yaml.
name: short-leases
seed: 3
warmup: 5s
duration: 85s

filesets:
  state: {count: 3000, size: {median: 700, sigma: 1.2}}

locksets:
  shards: {count: 300}

groups:
  masters:
    sessions: 900
    lease: 3s
    elect: {on: shards, hold: 1h, check: true}
    ops:
      - {op: write, on: state, rate: 300, zipf: 0.99}
  workers:
    sessions: 1000
    ops:
      - {op: leader, on: shards, rate: 2000, zipf: 0.8, working_set: 2, watch: true}

events:
  - {at: 2s,  do: crash_clients, group: masters, count: 100}
  - {at: 10s, do: cut_master_from_proxies, for: 15s}
  - {at: 28s, do: slow_master,   delay: 200ms, for: 8s}
  - {at: 39s, do: slow_master,   delay: 40ms,  for: 8s}
  - {at: 50s, do: narrow_master, rate: 1MiB,   for: 8s}
  - {at: 61s, do: starve_master, share: 0.75,  for: 8s}
  - {at: 72s, do: slow_disk,     delay: 100ms, for: 8s}
