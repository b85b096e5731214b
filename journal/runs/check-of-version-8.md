# An independent check of the floor, leases, lanes and numbering

All ran on the real programs, on a machine whose load was between 50 and 400.

## Found and fixed

| what | how it showed |
|---|---|
| [The rise to version 8 hid a rollback](../wide-ranges.md#the-rule) | All disks went back to images from before an upgrade. A client that had written since read the old value, whichever release the replicas ran. |
| [A proxy that woke gave every dead client a grace period](../timekeepers.md#a-proxys-old-reading) | Followers were frozen in turn while sessions of 3 s died. `1c4515cb` does it too. |

## What held

| part | what was tried |
|---|---|
| The recorded check | 17 seeds of 15 themes. Four were rolling upgrades among the faults, with the released Go and Python clients and a released proxy, and then the rise. One restarted servers with either release. Two more were founded by `1c4515cb`, and two by a restore, as incarnations 2 and 1,023. |
| Old data | Cells of one and of three, made and killed by six earlier programs, opened whole, rose, and restarted. Their sequencers rose. Those of `926fc777` were refused with the advice. The backups of all seven restored whole. |
| Leases | Over 3,000 sessions died in cells of 1, 3 and 5, with followers killed, frozen, suspended or of `1c4515cb`, and through handovers. None ended early, and none stayed. A handover to a replica that has just started gave a grace period, as documented. |
| Lanes | 1,012 changes by ticket, a quarter also left in frozen proxies of both releases. They were repeated after their lanes were trimmed and the master, or the cell, was killed. None was done twice or said not to be done, and every `Acquire` got its grant. |
| Large numbers | Restores as 2, 41, 1,024 and 32,767, and an upgrade at 32,766. Both releases' commands, the released Python client and proxy, ETags, feeds and kazoo all worked. `fence.Durable` was tried with such a number by itself. |
| The simulator | 6,800 new seeds from eight ranges. In 1,000 more, and one of the rolling upgrades, a changed build took the short tick at random moments. |

Two recorded seeds objected, both wrongly. In one the check read `--json`'s large numbers as integers, where they are strings, and held a restored cell's revisions to 2^53.
In the other it owed service to a new client that was cut off from every address that it had been given.

## Not covered

Nothing here drew 65,536 revisions a second, so only a unit test sees the pace itself bring on the short tick. The simulator's seeds no longer skip in mid-term.
No clock was stopped outside the simulator, and the runbook's scripts were not run on a cell with large numbers.

## A second check, of the fixes and of scanning clients

It was made at `3131316b` by a tester that had written none of it.

- **The recorded check,** four more seeds: three passed, one of them an upgrade from `1c4515cb`. In the fourth, two disks were wiped while two other machines rebooted, and the cell asked for a vouch. That is the known issue of two empty disks, whose row now says so.
- **Scanning clients** got no stale answer in 63,000, in Go and Python, through kills and pauses of the master. That checker was not tried on a broken client.
- **Numbering:** two upgraded cells were made to take the short tick, with masters' clocks set back by an hour and by ten days. No released proxy or client said that the cell had gone back in time.
- **Tests:** the new admission had blunted `TestWatchesOfManyBusyNamesDelayNoOther`, which was sharpened. `TestSmallCacheEvictsAndStaysFresh` now caches a little less, and others like it may.

The simulator's `checkRestarts` allows a fixed 100 ms for a change of members to become durable, where the command waits for `MembersAreDurable`. One altered seed failed by that. It now asks as the command does.
