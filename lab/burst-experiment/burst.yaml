name: burst
seed: 11
warmup: 15s
duration: 12s
filesets:
  flag:       {count: 1,       size: {fixed: 1KiB}}
  configs:    {count: 5000,  size: {median: 2KiB, sigma: 1.2}, per_dir: 100}
  addresses:  {count: 600000, size: {median: 200, sigma: 0.5}, absent: 0.1}
  state:      {count: 900000, size: {median: 300, sigma: 1.0}}
  heartbeats: {count: 20000,  size: {fixed: 300}}
locksets:
  shards:     {count: 1000}
  partitions: {count: 40000}
groups:
  workers:
    sessions: 50000
    ephemeral: {dirs: 400, size: 200}
    churn: {rate: 300, crash: 0}
    ops:
      - {op: read,   on: configs,   rate: 9000, zipf: 1.1, working_set: 4, watch: true}
      - {op: read,   on: addresses, rate: 7000, zipf: 0.9, working_set: 4, watch: true}
      - {op: read,   on: addresses, rate: 17000,  zipf: 0.5, offset: 300000}
      - {op: write,  on: addresses, rate: 1300,   zipf: 0.6, offset: 20000}
      - {op: check,  on: shards,    rate: 3000,  zipf: 0.8, stale: 0.01}
  masters:
    sessions: 6000
    elect: {on: shards, hold: 20m, check: true}
    ops:
      - {op: list,  on: workers,    rate: 1000, working_set: 1, watch: true}
      - {op: read,  on: heartbeats, rate: 3000, working_set: 10, watch: true}
      - {op: cas,   on: heartbeats, rate: 2700}
      - {op: write, on: state,      rate: 2700,  zipf: 0.99}
      - {op: write, on: state,      rate: 10000, zipf: 0.7, offset: 450000}
  brokers:
    sessions: 200
    ops:
      - {op: lock,  on: partitions, rate: 700, zipf: 0.3, hold: 10s}
