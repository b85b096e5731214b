# All replicas are killed, and start again at once. See longest_gap_ms.
name: region-kill-cell
extends: region.yaml

events:
  - {at: 10s, do: kill_cell, for: 0s}
