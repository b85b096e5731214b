# For 10 s a job lists directories that it has not cached: of files that stay, and of groups that change.
# Its sessions are the fleet's own principal. Meanwhile a replica restarts, and then the master is killed.
name: region-all-list
extends: region.yaml
duration: 30s

groups:
  job:
    sessions: 40000
    ops:
      - {op: list, on: configs, rate: 20000, from: 4s, until: 14s}
      - {op: list, on: workers, rate: 20000, from: 4s, until: 14s}

events:
  - {at: 3s, do: stop_replica, for: 2s}
  - {at: 9s, do: kill_master, for: 10s}
