# The simulator

## The problem

A lease bug may show for a microsecond, after three faults in the right order. Real processes give about one second of
history for each second, and cannot say what was true at an instant. The cores take time as an argument, so they can be
run faster than time, by something that knows the truth. [simulation](../lab/internal/sim/README.md) describes the result.

## Decisions

**The log is the witness, so there is no search.** Torture needs Porcupine because it cannot see inside. Here the
committed entries propose an order; a model that shares no code with `internal/core/state` runs them; and an answer is right
if the model had it between the call and the return. An entry becomes true when a replica *in office* first applies it,
not when any does: a successor applies what it inherits while its predecessor may still rightly serve.

**Beliefs are compared at every instant.** A workload seldom reads a cache in the moment that it is stale. So after each
client step and each change, the simulator asks every cache and every holder what it would say. With that, breaking C1,
C2, C3 or L2 in the plain way fails in more than half of all seeds.

**The drivers are imitated down to who can reach whom.** It was tempting to deliver any replica's message to any other.
Following the real rule, that a replica calls only the members it knows, found two of the seven bugs.

**Few faults for each seed, and short leases.** Sessions last 0.6 to 2 s, so a ten-second run sees many expire.

## What it found

Seven bugs, all in [bugs.md](bugs.md). One broke safety: a renewal that named a longer lease than the master had counted.
The other six left something stuck for good, and were found only by the last phase, in which faults stop. Five of those
needed a change of members. The rarest took 25,000 seeds to show twice.

## Wrong guesses

*That random faults would do.* The first version ran clean, and so did four of the first seven ways of breaking L1, for
1,000 seeds each, among them a new master that does not wait at all. The wait is free unless the old master's lease
outlasts the others' election timeouts, and such a replica seldom wins an election. So now there are faults aimed at the
hard case of a rule (hand over to the longest lease, then cut it off; a stale majority; a KeepAlive just too late; a
connection broken under an invalidation), faults provoked by a vote or a takeover, a probe that asks each master
something at every tick, and a check that leases are committed before they are granted.

| rule broken on purpose | first seed to catch it, before | after |
|---|---|---|
| L1: a new master does not wait | none of 1,000 | under 100 |
| L1: leases are granted before they are committed | none of 1,000 | under 100 |
| L4: an expiring session is renewed | 600 | under 100 |
| L5: no amnesty after a stall | none of 1,000 | 78 |
| C5: renewals carry no invalidations | 268 | under 100 |
| C7: acknowledgements count in any epoch | none of 1,000 | 161 |
| rejoin: unproven votes count in full | 398 | 16 |

Of 46 such breaks, 44 are caught by seed 218. One of the others is harmless: a lost replica that votes is still
unproven, and discounted. The last skips the check, at apply, that a closing session's files were all invalidated, which
matters only for a file made after the close was accepted; 1,000 seeds do not catch it.

*That a renewal counts from when it is read.* The first oracle for L3 blamed a client that woke after its grace period
and gave up, though a renewal was waiting in its socket. It had waited the whole grace period of every renewal that it
had seen, which is what L3 says. The oracle now counts a renewal once the client has taken it.

*That every run ends.* A client with L3 broken asked to be woken in the past, for ever. Runs now have a bound on events.

## Numbers

`GOMAXPROCS=24 bastion-lab sim --seeds 1-100000` at commit 2e5faa9, on a 32-core Xeon that was busy with other work:
no violation in 339 simulated hours, with 3,444,745 faults and 28,042,401 answers checked. It took 6 min 45 s, and 53 ms
of CPU a seed. The rarest paths counted were a lock-delay that outlived a failover (1,589 seeds), a crash between a
snapshot and its log (2,712), and a master still in office after its successor had begun (5,922).

Again after the first speed work, at `8df1119`, with `--seeds 100001-200000`: no violation in 341 simulated hours, with
3,480,981 faults and 27,517,618 answers checked. ([test-review.md](test-review.md) tells of an earlier try of those seeds.)

At `d048c27`, with seeds 800001 to 890000, none used before: no violation in 306 simulated hours, with
3,125,916 faults and 25,284,728 answers checked. It took 8 min 11 s on 22 cores of the same busy machine.
