# The region's names, with few clients: a replica restarts, and then one is wiped.
# Run it with --replicas 3. See rejoins.
name: ten-million-names
seed: 11
warmup: 10s
duration: 120s

filesets:
  state: {count: 10000000, size: {median: 300, sigma: 1.0}}

groups:
  writers:
    sessions: 100
    ops:
      - {op: write, on: state, rate: 1000, zipf: 0.7}

events:
  - {at: 1s,  do: kill_replica, for: 1s}
  - {at: 50s, do: wipe_replica, for: 1s}
