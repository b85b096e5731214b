# The master's zone is lost, and returns after 20 s. See held, and starts[1].
name: tallowmere-zone
extends: tallowmere.yaml

events:
  - {at: 10s, do: lose_zone, for: 20s}
