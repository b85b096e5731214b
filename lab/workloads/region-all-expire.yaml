# A third of the fleet dies, and its sessions expire together, with their files, interests and locks.
# While they do a replica restarts, and then the master hands over.
name: region-all-expire
extends: region.yaml
duration: 45s

events:
  - {at: 2s,  do: crash_clients, group: workers, count: 320000}
  - {at: 2s,  do: crash_clients, group: masters, count: 10000}
  - {at: 2s,  do: crash_clients, group: brokers, count: 660}
  - {at: 13s, do: stop_replica, for: 2s}
  - {at: 20s, do: stop_master, for: 2s}
