# For 10 s a job writes one name, which its coordinators watch.
# Its sessions are the fleet's own principal. Meanwhile a replica restarts, and then the master is killed.
name: region-all-write
extends: region.yaml
duration: 30s

filesets:
  counter: {count: 1, size: {fixed: 100}}

groups:
  job:
    sessions: 40000
    ops:
      - {op: write, on: counter, rate: 40000, from: 4s, until: 14s}
      - {op: cas,   on: counter, rate: 20000, from: 4s, until: 14s}
  coordinators:
    sessions: 4000
    ops:
      - {op: read, on: counter, rate: 4000, working_set: 1, watch: true}

events:
  - {at: 3s, do: stop_replica, for: 2s}
  - {at: 9s, do: kill_master, for: 10s}
