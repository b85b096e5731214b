# Watchers that shared a read were put off twice

**Found by** an independent test of caches and watches.

**How it showed.** With fan-outs over their budget, one principal's watchers at one proxy heard of changes 2 s late, where the manual says 1.

**Cause.** They waited at the proxy for the first one's answer, which the master had put off. It then put off the question that stood for the rest.

**Fix.** The proxy says how long the question has been open (`Call.waited`), and the master takes that off the delay. Both must be of this release.

| `watchers-of-a-busy-file-are-told-twice-as-late` | p90 | events for each watcher in a second; others get 1.0 |
|---|---|---|
| before | 2.00 s | 0.7 |
| a flag that forbids any second delay | 1.01 and 1.02 s | 2.0 and 2.2 |
| the time waited | 1.03 and 1.04 s | 1.0 |

The flag was dropped, because it let a fleet with one principal escape the budget.

**Test.** `TestWatcherThatHasWaitedAtItsProxyIsNotPutOffAgain`, `TestMasterIsToldHowLongSharingWatchersHaveWaited`.

**Cost.** A field in the proxies' protocol, which earlier releases ignore.
