# One tenant's large writes kept others waiting on a proxy's narrow link

## How it showed

Found by independent testing of the real programs. One tenant flooded three proxies whose links to the replicas had 1 or 2 Mbit/s. Another's writes waited for up to 27 s, and its idle clients dialled thousands of times.

## Cause

Principals take turns at the proxy, but four batches of over 512 KiB each could be on the link ahead of the next turn. That is 16 to 24 s at 1 Mbit/s.

## Fix

Once batches have been slow to cross the link for a second, and for 5 s after the last such, the proxy sends no more changes while 32 KiB of them are out. A batch is full at that size too.

With the real programs and `tc`, 48 writers of 250 KB flooded three proxies for 50 s, beside three writers of another principal. Each row is one or two runs.

| link | small write, before | after: at first | after: from then on | large writes, before and after |
|---|---|---|---|---|
| 1 Mbit/s | up to 43 s | up to 24 s | mostly 4.2 to 4.8 s, and up to 10 s | 11, 56 |
| 2 Mbit/s | 3 to 20 s | up to 12 s | about 2.2 s, and up to 4.9 s | 53, 104 |
| 20 Mbit/s | mostly 1 to 2 s | up to 3.2 s | mostly under 1 s | 1,142, 665 |

**A part of this bug is open.** What is sent before the link is known to be narrow cannot be called back. A call is never divided, so a small one still waits for two large ones, and so do KeepAlives.
Idle clients therefore dialled about as often as before at 1 and 2 Mbit/s. To begin every flood slowly, or to send batches in fragments, has not been tried.

## Test

`TestAFloodKeepsLittleOnALinkThatIsKnownToBeNarrow` and `TestANarrowLinkIsForgottenOnceItIsWide`. `TestKnownIssueStartOfAFloodFillsANarrowLink` is expected to fail.
The copy of a slow call that is sent again now waits at the proxy, and not on the link, so `TestKnownIssueSlowCallIsSentAgainBehindItself` looks in both places.

## Cost

On such a link large changes go one at a time, each after the master has taken the last. At 20 Mbit/s that cost the flood about 40% of its writes.
