# Names that change often, and are still worth caching: a directory of 5,000 members that 500
# sessions watch, and a switch that each of its readers reads 50 times between two writes.
name: large-group
seed: 8
warmup: 6s
duration: 15s

filesets:
  switch:  {count: 1,     size: {fixed: 64}}
  private: {count: 10000, size: {median: 600, sigma: 0.8}}

groups:
  members:
    sessions: 5000
    ephemeral: {dirs: 1, size: 100}
    churn: {rate: 5, crash: 0}
    ops:
      - {op: write, on: private, rate: 1000}
  routers:
    sessions: 500
    ops:
      - {op: list, on: members, rate: 500, working_set: 1, watch: true}
  servers:
    sessions: 200
    ops:
      - {op: read,  on: switch, rate: 200000, working_set: 1}
      - {op: write, on: switch, rate: 20}
