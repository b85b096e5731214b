# The recorded check, at cell version 5

An independent review recorded what clients sent and got while nodes failed. **It found no lost write and no wrong answer.** Of 46 runs from `29044894` to `54c541af`,
39 kept every promise, six broke a promise of time, and one failed through a mistake in the check. Each had about two shared cores, on a machine whose load average reached 350.

A last set of eight shorter runs, at `239b04da`, kept every promise: seeds 79, 81, 82, 88, 90, 91, 94 and 96, with storms, disks, outages, an upgrade and ZooKeeper's port.

## What was added

Every run but the first three also judges sequential names, adds, times and writers, and the recipes in `coord`. Later ones have two principals follow one subtree through the same proxies.
Some add 50 to 200 logins at once, crowds of cachers, or clients on ZooKeeper's port. New faults are `bastion roll`, `member replace`, the death of every server, and resets that move clients which owe invalidations.

About half of the runs used a build whose shards run beside the coordinator from the first session. Three of those also made nearly every invalidation wide.

## Runs

| seeds, from 810000 | faults | result |
|---|---|---|
| 1 to 4, 8, 9, 40, 47, 55, 57, 60, 61 | the earlier themes | kept |
| 13, 30, 31, 45, 46, 68 | crowds, with moves, stalls and zones | kept |
| 14, 33, 44, 72 | herds of logins, with outages and lost proxies | kept |
| 28, 29, 43, 56, 62, 65, 67, 70 | ZooKeeper's port, in eight themes | kept |
| 19, 64; 50 | `member replace`; `roll` | kept |
| 11, 16, 38, 63; 36, 49 | upgrades to version 5 from `b30bd03c`; from `c0e30834`. Three by `roll`. | kept |
| 17 | an upgrade from `c0e30834` | feeds seemed to differ; see below |
| 18, 7, 41 | `roll`; sick servers; altered states | HTTP waited up to 6.9 s |
| 5, 10 | members; mixed | calls waited 5 to 11 s |
| 6 | holders | HTTP waited about 11 s, and a dead holder's lock moved 3 s late |

All six runs that broke a limit overlapped benchmarks that had the whole machine, and so did each violation that we read. No run without such a benchmark broke one,
and those themes kept their limits on other seeds. So we think that they were starved of CPU. That does not cancel the failures, and no seed was run again.

In seed 17 the check compared times and writers between new clients and old ones, which have neither. Among clients of one release, all 39,299 commits were alike.
It now compares those fields only between new clients, and the rest as before. Nobody else has reviewed that change, or the other additions.

## What this does not show

Forged records fail the checks of names, adds, times, the three recipes and logins. Those of `roll`, of holds left behind (which applies to few runs), of feeds' rights and of ZooKeeper's port have not been seen to fail,
and no faulty build was tried. Nothing here had a region's size, or used Python or ZooKeeper's port in TLS. We did not measure how often logins queued or scans were shared.
