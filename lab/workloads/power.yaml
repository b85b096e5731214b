# Many writes to many files, so that a lost one is seen: for a cell whose power is being cut.
name: power
seed: 9
warmup: 5s
duration: 150s
filesets:
  state: {count: 50000, size: {median: 700, sigma: 1.2}}
  big:   {count: 500, size: {median: 100KiB, sigma: 0.8}}
locksets:
  shards: {count: 100}
groups:
  writers:
    sessions: 2000
    ephemeral: {dirs: 20, size: 200}
    ops:
      - {op: write, on: state, rate: 2000}
      - {op: write, on: big, rate: 5}
      - {op: read,  on: state, rate: 10000, zipf: 0.9, working_set: 4}
  masters:
    sessions: 300
    elect: {on: shards, hold: 20s, check: true}
