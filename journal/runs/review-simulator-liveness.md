# Is the simulator as strict as it was before its liveness seeds?

An independent review read the changes that [simulator-liveness](simulator-liveness.md) and [review-failover-tests](review-failover-tests.md) list, in commits up to 27f78d9.
**The oracles are as strict. The mix of seeds and one excuse were looser than they needed to be, and were tightened.**

| change | verdict |
|---|---|
| An answer that leaves with no probe's answer is dated by its leaving. | Stricter than in d2fcf11. The mutant that sends renewals at once was run again, and seed 3 catches it. An answer that goes round the outbox in a step that also lets out older ones is still dated by those. A master that does so does it in other steps too, where it is seen. |
| A handover counts only if the successor's run was told. | Stricter: it only takes away an excuse. |
| The probe is sent on the epoch of the step before. | As strict. In a master's first step there is no probe, and its answers are dated by their leaving. |
| Pings do not oblige a stray to show in status. | As strict: every message that there was before counts as it did. |
| Liveness seeds have their own bounds on leases, no mute clients, and a proxy outside the replicas. | No storm is affected. |
| Every eleventh seed has no storm, and sicknesses are 3 of the 46 faults that a storm draws from. | **Weaker in amount.** `make test` had 15% less of the earlier faults in its 300 seeds. It now runs 360. |
| The check of restarts passes over a cell in which a replica dials another cell's addresses. | Right, since those replicas cannot reach one another, but **wider than its reason**: it also passed over a cell in which that replica was one of those that the check loses for good. Now only the restarted majority must have the right addresses. |

After these changes seeds 40001 to 43000 had no violation, and 2,803 of them reached the check of restarts.
Seed 42665 fails at 27f78d9, and passes there once the simulated proxy asks again at its given addresses. That proxy is the simulator's own code, so the real one has a test in `lab/promises`.

The verdicts of review-failover-tests on `answersKeepAlive` and the consensus harness were not checked again.
