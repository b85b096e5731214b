# Every replica restarts in turn, the master last and by a handover. Then its successor is killed.
name: region-restarts
extends: region.yaml
duration: 125s

events:
  - {at: 10s,  do: stop_replica, for: 2s}
  - {at: 30s,  do: stop_replica, for: 2s}
  - {at: 50s,  do: stop_replica, for: 2s}
  - {at: 70s,  do: stop_replica, for: 2s}
  - {at: 90s,  do: stop_master, for: 2s}
  - {at: 110s, do: kill_master, for: 10s}
