# An independent review of logins, the cost of frames, and the master's symptoms

It covers [logins](../logins.md), [edge-cost](../edge-cost.md), [one-verdict](../one-verdict.md) and a test of [herds-at-size](../herds-at-size.md).
It found no wrong answer. It used the cores and the simulator, and ran nothing at size.

## What broke

| finding | what was done | what that costs |
|---|---|---|
| In an outage a session could be told to stay until it ended, though it could reach the replicas. | None is told so in its last 8 s. One whose lease the proxy has not seen gets one turn at once. | With the default times, a whole fleet dials from 49 s after its last renewal. A fleet whose proxies restart in an outage dials once. |
| A lease of under 6 s could end before its next ping, and so lose its last chance to move. | It is not told to stay while it runs. | Such clients dial in the first seconds of an outage, as they used to. |
| While every proxy was `busy`, a replica kept all newcomers and named no proxy, and a draining proxy named none. By reading, queued logins' pings are enough for that. | Those two make do with busy proxies if none is ready. | |
| A hundred clients of a hung cell held 500 spare sockets. Another client of that process then dialled one address in 10 s. | A known issue. To allow each a second socket would double a large process's descriptors. | |

## What held

- By reading: what a moved session inherits, across epochs and with a master's summary; the order of frames that are queued late; `Client.Lease`;
  removal from a `smallMap` while iterating; `visit`'s late helpers. A stale `now` delays a spaced batch by at most a tick.
- In 200 random runs of 400 steps, with disconnections, failovers, refusals and repeated Opens, `atMaster`, `waiting` and `current` were always right.
- With every replica paused at random, for up to 30 to 150 ms at a time and up to half of all time, 24 simulated runs of 20 s had no election.
- With the timeout at 800 ms, three masters of seven that hung in turn were replaced in 2.4 s in all.

## Changed fault tests

| test | as strict? |
|---|---|
| `TestResumedSessionMayLoseItsFirstRenewals` | Yes. It now also checks what each renewal carries. Its mutant is caught, and the model's control fails. |
| `TestHoldersAreTheFirstOfACrowdToExpire` | Yes for the holders: the same 600 ms, in a crowd three times as large. 30,000 others may now go first, not 10,000. |
| `TestStallsThatFollowTheMasterSoonStopMovingIt` | It is new. It allows five moves, and without the backoff there are eight. |
| The weakness "ignores complaints" | Yes. It must now silence both ways of complaining, and seed 11 catches it. |
| The known issue of a loaded master's handover | It was deleted too soon, and is back. |

This review gave the clients of `newOutage` leases, as a fleet has when an outage begins. Its tests' limits are the same.
