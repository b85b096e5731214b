# A version for the cell

## The problem

An independent review upgraded a cell from the `baseline` commit, one replica at a time, as the runbook said. Old
followers applied new entries differently without any error, later outvoted the upgraded replicas in an audit, and had
them set aside: 9 of 25 acknowledged writes were gone. In another run two replicas served a file that three denied, with
one line at INFO and a healthy status.

The only guards were a format number in the data directory, which protects a replica from its own disk and not from its
peers, and one protocol number for all callers, which nobody had ever raised.

## Decisions

Only the chosen option was built in each case. The others were rejected by reasoning.

**The version is a field of every entry, not a command.** A command would raise it as well, but a new cell needs a first
version too. If `init` wrote it, founders with different releases would start from different states. With the field, the
state starts with no version, the first master's first entry sets it, and a founder that lacks it halts before it has
applied anything. Raising is the same mechanism: the master puts a higher number on its entries. It costs 3 bytes an entry.

**An operator raises it.** etcd raises its cluster version by itself when the last member has been upgraded, which closes
the way back at the moment when the new release has first run everywhere. Here that is a separate command.

**A replica says what it supports in its audit digest.** A message of its own would need a timer, and could be old: a
replica that had been put back a second before would still count. A digest names a log index, so the master accepts only
those of audits after the operator's command began. Such a digest also shows that its sender is up, has caught up and
has the master's state.

**An unknown field halts a replica, so the master must log none.** The master used to log a client's change as it came,
and the decoder keeps fields that it does not know. Halting on them would have let any client halt every follower. So a
change with an unknown field is refused, and the master strips them from all else at the one place where it encodes an
entry. For a batch of 100 writes of 1 KiB the search took 1.3 µs, against 149 µs to decode it. Its first form used
closures and made two allocations for each request, so it was rewritten without.

**A halted replica stays up.** If it exited, the service manager would start it each second, status would say only
"unreachable", and no metric could tell it from a dead machine.

**A majority is not always right.** A replica that is outvoted repairs itself only if one of the majority runs the same
release, since only then is damage the likely cause. Otherwise it halts and keeps its data. So a release that changes
behaviour without a version stops at the first replica that the audit catches, and does not replace the old state one
replica after another. The price is that real damage during an upgrade can need an operator. Stopping the whole cell
whenever two replicas share a minority hash was rejected: the majority could still serve, and nothing is deleted.

**The halt after an audit is kept on disk.** An audit covers a part of the state, and at full size comes back to that
part after ten minutes. A restart would otherwise serve from the disputed state for that long.

**With too few hashes for a verdict, a replica serves only if its hash has the most holders.** With two of five down, a
master that differed from both its followers used to serve for ever, since two are no majority. It now hands over. At
one against one nobody serves until a third replica returns. A replica in doubt sends its digest again and again,
because two good replicas that had each heard only from the bad one would otherwise wait for ever.

## Evidence

`TestRollingUpgradeUnderLoad` builds a second program whose version 2 changes what a write means, what an audit hashes and
where contents are stored. Under load it takes five replicas to that program, back, and forward again, makes them master
in turn, raises the version, and then tries the old program on a new directory, an old directory and an empty one. Its first
run took 31 s, and read about 4,800 acknowledged files back from each replica.

By hand, with the last commit that had no cell version: each program refused the other's data directory, and an empty new
replica and an old cell refused each other's calls, with an error in both logs. Backups made by that commit and by
`baseline` are fixtures now.

The corpus of entries reached no deletion of a lock's record at first, as coverage showed, and has a step for that now.
Its check that every field is used failed on its first run, for a command that had been added minutes before.

## What is left

- A replica that catches up by snapshot copies its master's state, right or wrong, and then votes for it in audits.
- Doubt is kept in memory. A restart ends it until an audit reaches the same part again.
- All builds that Go cannot name counted as one release, until [a review](runs/review-upgrade.md).
- The simulator runs one program, so it does not exercise versions.
