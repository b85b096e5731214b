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
