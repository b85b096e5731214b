# What every replica pays for a change

## The problem

After the history and the smaller heaps, the main job's replicas took [19% more CPU](runs/after-the-stages.md), and no run said why.
