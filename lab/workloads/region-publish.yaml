# A file that every worker watches is written three times, the second in the burst. See publishes.
name: region-publish
extends: region.yaml

events:
  - {at: 10s, do: publish, on: flag, item: 0, every: 28s}
