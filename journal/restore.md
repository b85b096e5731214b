# Restore and salvage

## What a restored cell waits for

An independent review found two overlaps between an old cell's clients and the cell restored from it. With the session lease
raised to two minutes after the backup, two holders of one lock ran together for 40 s. With default settings, an old client's
cache served a replaced value for up to 2.6 s. The new cell waited only before granting locks, and took the lease from the backup.

A backup cannot know what the cell was given later. I considered three ways round that, and built the last.

| | against it |
|---|---|
| The operator tells `restore` the old leases | It is one more thing to get right during an outage, and a mistake is silent. |
| Each cell fixes its own upper bounds when it is founded | It needs more flags and more state, and the defaults would have to be as long as the bounds below. |
| **Fixed upper bounds, which every replica enforces** | Every restore waits for the worst case: three minutes for locks, where the defaults used to give 72 s. |

The bound on the session lease is two minutes. The bound on the cache lease is 8 s: twice the default, and short enough that a
write sent to a newly restored cell is done within the command line's default timeout of 10 s. A lease of 12 s
[saved about 4% of the CPU](cache-lease.md), so little is given up. A later release can raise either bound, but cannot safely lower it.

Writes are held in the master, at the point where they would wait for cachers, and not refused. The client library treats a refusal for overload as
a reason to retry, and would have dropped its message. So it is `bastion status` that says what is being waited for. The end of the wait
is a log entry of its own. Without one, every failover in the first three minutes would have held writes for another 8 s.

## A backup from a stopped replica

With three logs damaged, the two good disks could not be used: a backup needed a master. `bastion backup --data` now opens the store
read-only, applies the log to it in memory, and writes the store with those changes laid over it. It needs no scratch copy, and works on a disk that is full.

- **It applies the whole log, committed or not.** The commit index is never saved, and stopping at the store's position would lose
  acknowledged writes. An entry that was never committed was never refused either: its client was told that the outcome is unknown.
- **It reads on past damage.** Most of a log is history that the store already has, so stopping at the first bad frame would
  usually lose everything that matters. But the lost frame may have overwritten earlier entries. Entries on both sides of a gap are joined
  only if they share a term, and are applied only if they certainly follow the store's last entry.
- **It never skips an entry,** nor stops by itself before one that cannot be applied. Later entries may depend on it, and giving them up is the operator's decision.
- **It leaves locks out.** A restore drops them anyway, and a lock with very many claims can outgrow the largest record, which is one way for an entry to stop every replica.
- **It does not mend a damaged store.** A backup with some files missing would look whole once it was restored.

Pebble takes a file lock even when it is opened read-only, which truncates that file, so it is given a file system whose locks do nothing. The
directory's own lock is taken shared, on a descriptor that can only read.

## Two tests needed longer leases than the bounds allow

`TestCloseFreesAllWithNoDelay` and `TestInterestsOutliveEveryReplicasMemory` rule out a lease's end by making the lease outlast the test. With the bounds their cells would not start.
Shorter leases would have weakened the first and made the second depend on the machine's speed. So both keep their settings and assertions, and run a build that lacks only the two checks of the flags.
