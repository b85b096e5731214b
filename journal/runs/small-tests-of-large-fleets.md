# Which waits of large fleets can a small test show?

Four known issues had been seen only with a large fleet, and had no test in CI. Two now have one that is expected to fail.

| issue | test | what it shows, and what it does not |
|---|---|---|
| The master of a million sessions fails | `TestKnownIssueBusyNewMasterVoidsCaches` | With the real session, relay and master, and the default cache lease, a new master whose renewal is 0.5 s late is given the cache to revalidate. Neither the delay nor the failover does that alone. The test holds the master up itself, where a fleet would by its numbers. |
| A fleet makes more changes than the master can | `TestKnownIssueChangesQueueForAsLongAsTheMasterIsFull` | The real relay refuses none of the excess, which has no deadline, so a change waits 7.5 s after 15 s at twice the master's pace. The test plays the master. The rate at which a real one is full belongs to its machine. |
| A herd writes while the master has half a core | None | We ran the real scheduler over a log that applied 28 changes a millisecond in every other 10 ms. A fleet offered 6,000 a second, beside a herd with 5,000 on their way. Its longest wait was 152 ms, against 10 without the herd and [2.6 s in the real run](../cold-fleet.md#a-herd-a-wipe-and-starvation). So the scheduler alone does not explain it. A fleet that offered over half would wait, but is not promised more. |
| 30,000 clients connect at once | None | The wait [is in the proxies or the drivers](../logins.md#a-zone-returns), and we do not know which. The cores take no time to connect a client, so a test would have to invent the cost that it then found. |
