# A master that lasted only milliseconds started the wait for a silent cacher again

## How it showed

Found by the recorded check. One client was frozen while it cached a file, and handovers came in bursts, a second apart.
A write to the file waited for 10 to 15 s, until the bursts stopped.

## Cause

A declared wait (F5) serves only the next master. [That one passed it on](silent-cacher-blocks-write-through-failovers.md) only once the change had come to it again,
because until then it might let the name into caches without a word in the log. A master that was gone before that passed nothing on.

## Fix

A master declares every wait that it has inherited in its first entry, which a handover always commits. In return it may no longer let such a name in silently.
If the change does not come again, it withdraws the wait in the log, and lets the name be cached only once that entry is applied.
`model/cache.pml` was changed first. It is safe with the rule, and finds a stale cache if the name is let in before the withdrawal (`LetInWhileDeclared`).
Every search that has waits was run again, but for the two largest, of over 40 million states.

To put the waits in the note of a handover would have done nothing for a crash. To believe a wait through an epoch that says nothing of it is unsafe (`WaitOutlivesEpoch`).

## Test

The script `failover_wait_brief`, and three mutants of F5. With real processes and the same bursts, the write waited 2.5 s in three runs of three.

## Cost

From cell version 3, a negative `waiting_left` in an entry withdraws a wait. If the log is slow, an inherited name stays out of caches until that entry commits.
A master that has not heard the declaration, as after its restart, still starts the wait again. So does the successor of one that committed no batch. The README lists that as open.
