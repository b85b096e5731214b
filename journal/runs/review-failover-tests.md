# Are the fault tests that d2fcf11 changed as strict as before?

That commit let a master hold an answer until its lease covers it, and took the handover out of the log. Five tests or oracles changed with it.
An independent review compared each with what it replaced. **Two of the simulator's oracles had become weaker, and were strengthened in 178acf1.** The other three are as strict.

| change | verdict |
|---|---|
| The L1 oracle dates an answer by a probe made in the same step. | **Weaker.** The old oracle dated everything that a master sent. The new one dated only the probe's own answers, so an answer that went round the outbox was not seen. Now one that leaves with no probe's answer is dated by the step in which it leaves. |
| A handover is read from the RESIGN and SUCCEED messages. | **Weaker.** An entry in the log was known to the successor, but a message may be lost. The oracle excused a successor from a whole grace period once the message was *sent*. Now the successor's run must have received it, or sent it. |
| Pings do not oblige a stray to show in status. | As strict. There were no pings before, and every other message counts as it did. In 800 seeds, strays were shown and stopped in 136 before and 154 after, and left unnoticed in 42 and 18. |
| `answersKeepAlive` runs the cell for 10 ms. | As strict where a master must not answer: it still settles first, and then looks for longer. Where a master must answer it now has 10 ms, which the design needs. |
| The consensus harness sets `Config.Lease`, and resigns a sick master. | As strict. The lease is 19/20 of the election timeout, as it was when fixed. No assertion changed. The random test there never runs the short default lease; a third of the simulator's starts do. |

## The hole in the L1 oracle

A mutant that sends renewals at once, and holds all else, broke L1 in **0 of 600** storms under the oracle of d2fcf11, and in **28 of 600** under the present one.
No test of `internal/core/node` caught it either, since their KeepAlives were for a session that does not exist. It is now in the table of mutants, and
`TestMasterThatWakesPastItsLeaseRenewsNothing` catches it.

## The mutants of L1 and F2 in the simulator

`cd lab && go test ./mutants -run 'TestSimulatorCatchesEachRuleBroken/(L1|F2)' -seeds=600 -v` gives a seed that catches each. A dash means that it survived, and a blank that there was no such mutant.

| mutant | before d2fcf11 | d2fcf11 | b3969af |
|---|---|---|---|
| a master answers without looking at its lease | 2 | 2 | 15 |
| a new master does not wait | 139\* | 89 | 15 |
| its wait allows for no drift | – | – | – |
| it waits no longer than its own length of lease | 139\* | 89 | 36 |
| it forgets the wait when it restarts | – | – | 45 |
| the lease counts from the commit | 151 | 97 | 3 |
| a master serves on after it has given up its lease | 203 | – | – |
| leases are granted before their length is committed | 1 | 8 | 1 |
| a successor assumes its own length of cache lease | 133 | 67 | 168 |
| a new master allows no grace period | 2 | 1 | 5 |
| a handover passes on none of the wait | 253 | 257 | 31 |
| any commit lets a held answer out | | 97 | 3 |
| a resignation spares later masters their wait | | – | 80 |
| the two that keep a longer lease once the length is lowered | | – | – |

\* This seed broke P13, not L1: a proxy took another cell's replica for its master. The mutants probably only reshuffled the history, and it was not looked into further.

One mutant was caught before and is not now, because it no longer breaks L1. A master used to give up its lease in a log entry and stay in office until that had spread. Now it says so only in the step in which it
leaves office, so serving until then overlaps with nobody. Its directed test still catches it, as the directed tests do all the mutants of L1, F2 and rejoin.
