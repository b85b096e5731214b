# All workers crash and start again, and the master is killed while they log in. See starts[1].
name: region-cold-start
extends: region.yaml
duration: 100s

events:
  - {at: 5s,  do: crash_clients, group: workers, count: 968000, for: 5s}
  - {at: 25s, do: kill_master, for: 10s}
