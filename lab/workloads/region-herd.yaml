# For 15 s one principal offers twice the writes that the cell can do. At scale 0.25 this rate is
# twice what 'bastion-lab peak' finds on 32 cores. Keep it so for another cell or scale.
name: region-herd
extends: region.yaml
duration: 45s

groups:
  herd:
    sessions: 8000
    herd: true
    ops:
      - {op: write, on: state, rate: 1000000, from: 2s, until: 17s}

events: []
