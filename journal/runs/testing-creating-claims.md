# Independent testing of the screening of claims (e8382f3f), at a122bcb0

## What was run

All cells had three replicas, each its own process.

- Random creating claims (shared and exclusive, waiting or not), withdrawals, releases, deletions and session ends ran on six names while masters were killed, paused and handed over.
  Two runs on the new program had 23 faults and about 48,000 grants. No breach of exclusion or of the waiters' order was seen, no sequencer was given twice, and no call hung (the longest took 2.0 s, the length of a pause).
  The check for locks left held passed in the second run. In the first it mistook absent files for failures, and was corrected.
- In 11,619 rounds, six claims and six deletions raced on a new name. Each had one winner and made the file once. Servers of 847fe015 made it more than once in 859 of 1,082 rounds.
- Cells mixed with 847fe015 and with a02c09d, in which either release could be master, had 12 faults each. Exclusion and order held. Refused claims made files there, as is expected under an old master; those rounds were not matched to masters.
- Over JSON, 2,047 releases raced their creating claims in another lane, beside deletions and handovers. None left a lock held. It was not recorded how many of those claims were deferred.
- A shared TryAcquire on a name that 64 clients kept claiming and deleting did not starve: it took 152 ms at worst.
- The new gateway test and the new Python test each fail with their fix reverted, and pass with it.
- 2aa14729 was read, not run. The program of a02c09d prints "cell versions 1-2" and the newest is 3, so both guarded checks still run for it. Output that cannot be parsed fails the test. It is as strict as before.

## Finds

1. A session with 16,380 of its 16,384 locks, and a stream of other claims in flight, waited up to 8.5 s for a free new lock when replicas were 10 ms apart. With 847fe015 the worst wait was 42 ms.

By reading only: in tooz, a waiter that loses the right to write now raises `OperationTimedOut`, where it raised a plain `ToozError`, because `_tooz_errors` matches `UnknownOutcome`. The notes on upgrading do not say so.

## Leads not tried

Eviction, ACL changes, lock-delays, expiry of sessions and restored cells under this load; proxies; partitions; old clients; and the tooz change on the real programs.
