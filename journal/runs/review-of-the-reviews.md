# A review of the fixes that four reviews had made

The reviews of [leases](review-lease-fixes.md), [bounds](review-bounds-fixes.md), [audits](review-audit-fixes.md) and [membership](review-membership-fixes.md)
each mended what they broke, and changed some tests. Another independent review checked those changes. It found no lost write, stale cache or second master.

## What broke

| what | test |
|---|---|
| One flipped bit could still [change the meaning of a membership or an admission](../bugs/wrong-entry-copied-by-log.md), since no checksum covers the bytes that announce it. | `TestNoFlippedBitChangesWhatAnEntryMeans` |

Two seeds failed to recover through faults of the simulator's own. `TestSeedsWithTwoCellsOfOneName` keeps both.

- **2115.** Status did say that a member's address led to another cell, but only a removed replica could notice that. The simulated operator stopped that replica first,
  read status again, and saw nothing more, over 400 times. It now reads status once for all the strays. The cell has lost one of its two voters' disks, and so is beyond repair.
- **9100742.** A proxy joined a cell that `init` had founded again on two members, and which had no master. The stand-in for a replica's own proxy
  had answered for the first cell's master. A real one ignores another cell's reports, and the stand-in now compares the cells too.

## What held

- **Inherited revocations.** `TestNoCacheIsEverStale` did not catch a master that lets the principal cache meanwhile, in 1,200 games. The new `TestNoRevokedRightOutlivesFailovers`
  catches it in each of its 30. The code passed 800 such games.
- **Summaries that a link makes.** On a build in which each renewal that owed anything carried such a summary, 1,000 games found no stale cache.
- **The `laneBar`** passed 6,000 histories, in which the lowest lanes were also denied. By reading: a bar only rises, and `brief_error` drops only the message.
- **The simulator** found no violation in 7,500 seeds after these changes. 2,000 of them could strand replicas, and 1,500 had a small pool.
- By reading only: a backup that is cut short leaves no file, the witness's mark, and the tooz driver. A witness whose folder is renamed is taken for deleted.
  To rename it back is to put an old witness back, which the guarantees forbid.

## The tests that those reviews had changed

| change | verdict |
|---|---|
| `failover_wait_revocation` | Stricter. Its old case must come after the inherited wait has been forgotten, and still waits a whole lease. |
| `WAITS=0` in a search with revocations | As strict. No revocation was declared in that search before, and another quick one now has them. |
| the simulator with a small pool | Stricter: it lost two excuses. |
| `TestDoubtOutlastsAuditsOfOtherSessions`, and its mutant | The test only gained an assertion, and the mutant removes the same condition. |
| `sync` in `TestRunbook` | As strict. It still fails on a missing file, no step cuts the power, and another test checks the order of the syncs. |
| `needsRestore` with stranded replicas | Sound. It needs exactly half of the voters bad, which P13 does not allow for, and a status that names the salvage. |
| `TestMarkedWitnessIsErasedOrShownToBeGone` | As strict. Its file was in sight, and so can rightly be erased, which is now a test of its own. |

This review's own two changes to the simulator were read independently afterwards, and both are as strict. The operator still acts only on what status reports, and a proxy now joins only a cell that has a master.
