# For 10 s a job creates files in a few large directories, which its coordinators watch.
# Its sessions are the fleet's own principal. Meanwhile a replica restarts, and then the master is killed.
name: region-all-create
extends: region.yaml
duration: 30s

filesets:
  results: {count: 2000000, size: {fixed: 100}, per_dir: 100000, absent: 1}

groups:
  job:
    sessions: 40000
    ops:
      - {op: write, on: results, rate: 60000, from: 4s, until: 14s}
  coordinators:
    sessions: 400
    ops:
      - {op: list, on: results, rate: 40, working_set: 1, watch: true}

events:
  - {at: 3s, do: stop_replica, for: 2s}
  - {at: 9s, do: kill_master, for: 10s}
