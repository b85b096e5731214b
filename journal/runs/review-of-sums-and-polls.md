# An independent review of checksums, sums and polls

It looked first for false alarms, since one that every replica shares would lose the cell.

## What held

| attack | result |
|---|---|
| Odd requests through a master, with followers that save in parts and restart at any entry, failovers, raises from versions 1 to 3, and restores | 3,000 seeds of 2,000 steps: no damage, and no sum or audit differed. Ten seeds stay as `TestNoRequestOrRestartLooksLikeDamage`. It reaches neither caps nor sessions of over 1,024 interests. |
| The same requests on the source of `b30bd03c`. Its stores were loaded by this release, and held to this release's replay of its log. | All 6,012 stores of 300 seeds had the same sum. No sum is saved below version 4, so going back leaves none stale. |
| Five voters with pauses, restarts, power cuts, suspensions, removals and handovers: does a master that commits always answer and save? | It did in all 1,571 checks of 300 seeds, 153 of them with a voter suspended. Additions and copied disks were not tried. |
| By reading: what leaves a master without a poll, `isFresh`, the window of 16 entries, stale sums in a witness, and the checksums of requests and answers | Nothing found. |

## What broke

- **One dropped record put a whole store beyond every tool.** A start, a snapshot, a backup and a salvage all refused it. In a cell of one, or after a bug
  that all replicas shared, every file was then lost. A salvage now goes on, and says `SUSPECT`: `TestSalvageOfAStoreThatDoesNotAddUp`.
- **A wrong store whose records added up was backed up while it was in doubt,** which `b30bd03c` refused. Its test had been weakened. A store is now trusted
  under a doubt only once this run has saved a confirmed sum: `TestWrongStoreIsNotBackedUp`, `TestWrongStoreIsNotCopiedWhileItIsInDoubt`.
- **A cell with full logs could lose its master until a restart.** No replica stood for election before a flush, the flush waited for a confirmation,
  and that takes a master: `TestCellWithFullLogsReplacesItsMaster`.

## The changed tests

`tamper`, the helpers that reload, L1's tests and mutants, and the simulator's waits for a skip are as strict as before, or more so. The simulator's
test of having caught up goes by index, and every Save is still held to the log's records. Its probe of L1 runs in fewer steps under polls.

The tests of copies and of doubts that outlive a restart went with their mechanism, and have successors only at version 4. So **version 3 is weaker than at `b30bd03c`**:
copies of a wrong state can outvote a right one, and a restart forgets a doubt. The outvoted replica halts and keeps its data, and by default a cell is there for an hour. That was left, and the guarantees say it.
