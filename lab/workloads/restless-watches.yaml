# Far more changes than can be told: 100 files, each written 30 times a second and watched by
# 200 sessions, would take 600,000 events a second. Writers and other names should not suffer for it.
name: restless-watches
seed: 7
warmup: 6s
duration: 15s

filesets:
  gauges:  {count: 100,   size: {fixed: 200}}
  private: {count: 10000, size: {median: 600, sigma: 0.8}}

groups:
  dashboards:
    sessions: 10000
    ops:
      - {op: read, on: gauges, rate: 5000, working_set: 2, watch: true}
  reporters:
    sessions: 500
    ops:
      - {op: write, on: gauges,  rate: 3000}
      - {op: write, on: private, rate: 1000}
