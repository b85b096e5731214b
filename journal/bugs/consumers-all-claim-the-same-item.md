# A queue's consumers all claim the same item

**How it showed.** On three shared cores, one Go consumer of a `coord.Queue` took 290 items a second. Together 64 took 70 to 170, and made 34 to 40 claims for each. Python's claim in the same way.

**Cause.** `Take` promises the oldest free item. Every consumer sees the same listing, and just what a lone one would, so all claim that item.

**This bug is open.** Two fixes were built in Go, and measured with 64 consumers, in single runs of 2 s.

| fix | items a second | claims for each | why it was dropped |
|---|---|---|---|
| After a lost claim, choose at random among the oldest 2, 4 and so on, up to 64 | 830 to 860 | 3.6 to 4.7 | It passes over free items, which breaks the order. |
| After a lost claim, pause at random for a time that doubles, up to 250 ms | 70 to 120 | 7 to 10 | It keeps the order, but is hardly faster. With 8 consumers the longest `Take` rose from 0.17 to 0.79 s. |

The first would keep the order if its claim checked that each item that it passes has been taken. But no step can require that a file exists without knowing its generation:
a check with no guard passes for an absent file. Such a guard, or a step that claims the oldest item, needs a new cell version.

One design was not built. A consumer could claim a later item, list again, and move its claim down while an older one is free. But others would pass the item that it holds meanwhile.
If an older one were then released, it would have to pass that one, or free its own after younger ones had been served.

**Test.** `TestKnownIssueConsumersAllClaimTheSameItem` is expected to fail.
