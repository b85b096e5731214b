# Are the fault tests that the last reviews changed as strict as before?

An independent review compared each change, up to 74c8036, with what it replaced. It found no defect in the system.
**Three tests had lost coverage and were strengthened. Torture does fewer faults in a given time, and the DNS tests excuse a little more.**
Most verdicts come from reading. What was run is named, and ran on two cores of a 32-core machine that was shared with other work.

| change | verdict |
|---|---|
| The last case of `restore_writes` restarts the successor (dfa45e3). | As strict for a restart. But it had been the only case of a plain failover during the wait for writes, and `restore_handovers` covers only locks. **Strengthened:** a new case requires exactly the remaining 3.2 s. |
| `handover_old_note` was deleted, with its mutant and code (e006f74). | Right: [a note never crosses releases](#notes-between-releases). |
| The L5 mutant is caught by `stall_short` (f3c5499). | Stricter: the master must notice the stall itself, and a second mutant says so. No test covered the other use of the rule, for an answer that the node holds. `TestSessionOutlivesARenewalThatTheMasterHeld` now does, and fails without that line. |
| The runbook's "Lost quorum" (b47bd18) | Stricter. The cell must still refuse to serve before the vouch and serve after it, now after a loss of power. It must also recover unaided from the restart of processes that the scene used to begin with. |
| The runbook's "Add a proxy" reads as a service, not as an administrator. | As strict. The read is still pinned to the proxy, and `TestAProxySendsAnAdministratorToTheReplicas` requires the refusal. |
| The simulator's model ends sessions in steps (d7080ff). | As strict for answers: expiry is checked at the first step, sequencers are stale from then, and recovery requires every end to finish. But the model let the state take several steps in any seed. **Tightened:** only in seeds with small steps. |
| The simulator accepts refusals for the cap, for full disks and for a true failure (d7080ff). | As strict in six seeds of seven. **Weaker** in the seventh, and [strengthened](#refusals-in-the-simulator). |
| Torture has trials and sicknesses (7e6f821). | Each storm has all the faults that it had, at the same rates, and the judge uses each session's own lease. **Weaker in amount:** 45 to 70 faults a minute, where there were about 90. The documented run is now 10 minutes, not 5. With odd seeds, half of the sessions now have a lease of 3 or 5 s and not 2 s, so fewer faults outlast theirs. The 15 s run in the tests ends before the first trial. |
| The simulator's proxies ask again at their given addresses (515a485). | As strict: no oracle changed, and the real proxy does the same, at the same pace and on the same conditions. It could hide a relay that fails to learn of members from reports, which `TestMembersAreLearnedWithoutAMaster` checks. The simulated question takes no time, while a real one may wait 1 s at a dead address. |
| `TestOnlyAReplicasOwnProxyIsCutOffWithAMinority` now applies only in an outage (9b14de0). | As strict as the rule, which changed on purpose, and a new test has the case without an outage. Nothing tested a proxy that hears no replica in an outage: with that condition deleted, all earlier tests of `internal/core/relay` passed. **Strengthened** by `TestAProxyThatHearsNoReplicaIsCutOffEvenInAnOutage`. |
| The DNS tests ask again after a SERVFAIL that took the whole timeout, and have longer leases (4480ec2). | As strict for wrong answers. A stale answer or an early SERVFAIL still fails, and a question that must fail is asked once, of a session that still expires. **Slightly weaker, and left so:** a server that timed out on the first question after each change would pass. The old tests caught that only by timing a machine that may be slow. |
| `TestDoubtEndsByLaterAudits` (d2fcf11) | Stricter: it looks at the status 100 times in a second, where it looked once. |
| `t.Parallel` in `internal/core/consensus` (fde53cd) | As strict. Each test has its own cell and simulated clock, and the package has no variable that they change. |

## Notes between releases

`7eb1e5a` and `f1bc38a` take a note only from the last entry before their term, and any later entry clears it. This release neither writes a note
to the log nor reads one from it, and sends its own in a field of a message that those releases do not know.

Builds between d2fcf11 and 8b1fb5c send a note of the old form in the message. This release ignores it, since it names no failover. In the other direction such a build would
accept this release's note and drop what is left of a grace period. They were steps in development, and must not be run beside this release.

## Refusals in the simulator

In a seed with a small cap, the oracle accepted "disks have no room" for any change, and "over its disk cap" for any write, however much room there was.
Now full disks may refuse only a write of contents that are large or not ephemeral. The cap may refuse only if an upper bound on the model's files exceeds the cap in that entry.

| sabotage | seeds that caught it before, of 30 | now |
|---|---|---|
| Full disks refuse every transaction, deletions too. | 0 | 22 |
| The state enforces half of the cap. | 0 | 10 |

The old oracle was run with both sabotages at once. Without sabotage, seeds 1 to 360 and every seventh up to 2,100 had no violation.
The oracle still does not ask whether a majority's disks were full at the time, so it would not catch a master that goes on refusing writes after they have room again.
