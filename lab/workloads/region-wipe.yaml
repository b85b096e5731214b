# A replica returns with an empty disk as the burst begins. See rejoins, with stored_bytes.
name: region-wipe
extends: region.yaml
duration: 90s

events:
  - {at: 30s, do: wipe_replica, for: 1s}
