# Every replica and proxy is stopped for half of the time, for 30 s.
name: region-starved
extends: region.yaml

events:
  - {at: 10s, do: starve_servers, share: 0.5, for: 30s}
