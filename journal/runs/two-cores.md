# Why two tests failed on two cores

[One run](checks-after-bounds.md#failures-seen-on-the-way) of `make test` under `taskset` failed `TestLoadAsShipped` and `TestBystanderIsServedBesideAHostileTenant`.
**Both were short of CPU because too much ran at once, and the first also had a fault of its own.** No limit, workload or seed was changed.

Everything here ran under `taskset` on two cores of a 32-core virtual machine that other work held at load averages of 30 to 290. That is harsher than two cores of one's own, by an amount that kept changing.

## TestLoadAsShipped

| copies at once on two cores | runs | failed |
|---|---|---|
| 1 | 1 | 0 |
| 3 | 3 | 0 |
| 6 or 7 | 20 | 5 |

In the run that failed, the test took 73 s to reach its first fault, where alone it takes about 10. Three of the five failures here were the same as that one: a session of the ledger expired,
and it was one of the two whose connections the test keeps cutting. A temporary patch recorded each client's dials, renewals and cuts, and caught two of those three.

**The test kept its own client from connecting.** It cuts about every 0.3 s, and spared only a client that was safe and in the second half of its lease. Once a client was in jeopardy it was cut
at the full rate, and on starved cores no handshake fitted between two cuts. In one record, each of 63 dials in 45 s ended at a cut, until the client gave up at the end of its grace period.
In the other so did 52 of 53. So "too many handshakes are waiting" was a sign of starvation, and not the cause. Starvation was also what had put the first of those clients in jeopardy: it needed over 2.6 s for a handshake.

In jeopardy a cut now waits until the client has a new connection, and then for as long again. On a quick machine that is a few milliseconds. A temporary test ran the ledger alone, with the shipped leases:

| runs that failed, of 3 | before | now |
|---|---|---|
| a sound client whose handshakes take 0.8 s, after a pause of the cell for 13 s | 3 | 0 |
| a client that waits 2 s after it reconnects before it sends a KeepAlive | 3 | 3 |

**That does not make six copies pass.** Two of six still failed, while another load had priority on the same cores: one session with a lease of 3 s expired, and one such session was found to have lost its lock at the end.
A round trip then takes seconds, which is outside [what P10 assumes](../../docs/guarantees.md#what-p10-assumes). Those two were not traced.

One earlier record shows a client with a lease of 3 s, and a single address, hang up 0.4 s after its KeepAlive, as its last chance to move. It then needed 4.5 s to connect again. It might have kept its session by staying. That was [mended later](review-failover.md#a-clients-last-chance).

## The hostile tenant

Its floods are paced by the clock, so they ask for as much on two cores as on 32. Alone on two cores the attacker and the four servers got about 0.4 of a core each.
In a trace of 11 s, the master's loop spent 7.5 s waiting for a thread, up to 0.3 s at a time, behind TLS handshakes, HTTP requests and the reading of large frames.
No one of those took over a sixth of the master's CPU, and we found nothing cheap to mend. [P11 assumes](../../docs/guarantees.md#what-p11-assumes) CPU to spare.

| what else used the two cores | runs | failed | the slowest call, of the 12 s allowed |
|---|---|---|---|
| another package of the lab | 1 | 1 | |
| only the machine's other work | 2 | 0 | 10.3 s in one |
| a load with higher priority, which left the test 0.2 to 0.7 of a core in the runs that measured it | 5 | 5 | |

**So it passes on two cores, but with little to spare, and slower cores may fail it.**

## What runs at once

- `make test` now tests one package of the lab for each two cores. With one for each core, `TestMistakesAreCaught` failed too, when a development cell had not started within 15 s.
- `TestLoadAsShipped` counts as two of the busy cells in `lab/promises`, since it uses nearly two cores. On two, it runs beside idle cells only.

With these changes, one run of `make test` on two cores took 33 minutes, of which `lab/promises` took 14 and the hostile tenant under 2. Every test of a cell passed.
The one failure was in `lab/mutants`, where two patches no longer applied to code that was then being changed. They were mended, and that package passes. The whole was not run again.

## A whole run that passed

At `bcd812be`, `make test` ran once under `taskset` on two cores, without the race detector. **All 66 packages that have tests passed, in 34 minutes.** Nothing was run again, and no test was changed for it.
Other work was assigned to the machine's other cores, and the load average was about 100 at the end. One run does not show that the tests above can no longer fail.

| the slowest packages | seconds |
|---|---|
| `lab/promises` | 688 |
| `cmd/bastion` | 315 |
| `lab/cmd/bastion-lab` | 270 |
| `internal/core/consensus` | 205 |
| `lab/hostile` | 163 |
