# Review of the fixes to the master's fitness and the links between replicas

An independent review tried to break the probes, the rules for stalled commits and stuck stores, the redialling of links, and tunnels of two hops. The machine was heavily loaded throughout.

## What broke

| attack | result |
|---|---|
| Every replica's link is 1 to 3 Mbit/s | [Probes filled the links for good](../bugs/probes-filled-narrow-links.md). Fixed down to about 0.6 Mbit/s, and a known issue below that. |
| Every link drops large packets, and then heals | [A needless handover](../bugs/healed-network-deposed-its-master.md). Fixed. |
| A flood outruns a master's store that works | [A needless handover](../bugs/master-with-a-stuck-store-stayed.md#review). Fixed. |
| `TestLoadThroughCombinedFaults`, seed 404 | It failed twice in two runs, because [the cell followed a copy](../bugs/stale-lists-led-the-cell-to-a-copy.md). It passed three times in three after the fix. |

## What held

- The 17 reproductions of the original bugs passed. The nine that bear most on probes and stores passed again after these fixes. On the narrow link with fair queueing the longest wait was 1.1 to 3 s in five runs.
- A master that lost 3% of its packets stayed, and the longest write took 0.3 s. At 10% it handed over, and the longest took 0.4 s. `TestMasterThatLosesSomePacketsCostsLittleTime` holds this.
- A sudden delay of the master, from 60 ms to 4 s, cost a change at most 0.45 s: `TestSuddenDelayOfTheMasterCostsLittleTime`. A long one causes an election, which P10 allows. So neither is a known issue.
- With real processes, a master of this release among followers of the last, and the reverse, kept its office. 600 random histories of sick minorities kept P10.
- From reading only: a tunnel's second hop names its replica, and so gets no third. A handover that is made in vain, for the sake of a voter that the master cannot hear, ends with a master that does hear it.

Not tried: links with token buckets, a flood that causes the loss of probes, and slow backups.

## Changed tests

| change | verdict |
|---|---|
| The simulator's `canJudge` and `checkMessage` treat probes as pings. | As strict. Probes name no run, and are answered without the checks of identity. |
| The consensus tests' cell carries probes, without using its randomness. | As strict. Histories are as before unless probes show something. |
| `TestBusyMasterStaysThoughItsProbesAreLate` had its link raised from 20 to 60 KB/s. | That hid a bug. It is back at 20 KB/s, and runs for longer. |

A proxy on a link that is too narrow was listed as a defect in the guarantees, but had no test and no known issue. It now has both.
Most of the time of the consensus tests under the race detector is the older `TestLogOfSmallEntriesIsBoundedByTheirNumber`, about a minute of CPU. No test of these fixes took over 9 s.
