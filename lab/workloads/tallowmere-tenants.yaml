# The main job is two principals, beside a quiet third. Run it with few proxies. Its waits should be within a quarter of tallowmere's.
name: tallowmere-tenants
extends: tallowmere.yaml

groups:
  workers:
    principal: 1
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
    principal: 2
    sessions: 9000
    elect: {on: shards, hold: 10m, check: true}
    ops:
      - {op: list,  on: workers, rate: 9000, working_set: 1, watch: true}
      - {op: write, on: state,   rate: 3500, zipf: 0.99}
      - {op: cas,   on: state,   rate: 990,  zipf: 0.7, offset: 150000}
  tools:
    principal: 2
    sessions: 1000
    ops:
      - {op: read,  on: bundles, rate: 1000, zipf: 1.0, working_set: 2}
      - {op: write, on: bundles, rate: 5,    zipf: 0.5}
      - {op: write, on: configs, rate: 5,    zipf: 0.5}
      - {op: lock,  on: jobs,    rate: 100,  zipf: 0.9, hold: 5s, shared: 0.2}
  quiet:
    principal: 3
    sessions: 100
    ops:
      - {op: write, on: state, rate: 10}
      - {op: check, on: shards, rate: 10}
