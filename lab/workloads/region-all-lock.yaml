# For 10 s a job claims locks: many of its own, and a few that all want. Half of the brokers die with theirs.
# Its sessions are the fleet's own principal. Meanwhile a replica restarts, and then the master is killed.
name: region-all-lock
extends: region.yaml
duration: 30s

locksets:
  tasks: {count: 200000}
  gates: {count: 4}

groups:
  job:
    sessions: 40000
    ops:
      - {op: lock, on: tasks, rate: 30000, hold: 2s, from: 4s, until: 14s}
      - {op: lock, on: gates, rate: 20000, shared: 0.9, hold: 2s, from: 4s, until: 14s}

events:
  - {at: 3s, do: stop_replica, for: 2s}
  - {at: 9s, do: kill_master, for: 10s}
  - {at: 4s, do: crash_clients, group: brokers, count: 1000}
