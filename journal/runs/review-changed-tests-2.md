# Are the fault tests that changed from 74c8036 to a02c09d as strict as before?

An independent review read `git diff 74c8036 a02c09d -- '*_test.go' lab/`, and the scripts that changed with it. It then broke the system on purpose, to see that each test can fail.
**One oracle had become weaker than it need be, and is tightened.** The rest are as strict as before, or stricter.

| change | verdict | what was run |
|---|---|---|
| An unused session has a limit of its own in the simulator (c2c2fc1). | **Weaker, and [tightened](#unused-sessions).** | below |
| The oracle for P6 hears nothing by a replaced link (8b05410). | As strict. It goes by the proxies' claims, and not by what the master does with them. | Of seeds 1 to 300, old and new fail the same 17 with no grace period for a lost proxy, and the same one if the master drops the newer of two links. |
| Full disks and the cap excuse fewer refusals, and only some seeds may end a session in steps (70fae1e). | Stricter. Every refusal that is accepted now was accepted before. | nothing; its own [sabotages](review-changed-tests.md#refusals-in-the-simulator) were not repeated |
| The gateway's test of frames allows its `Send` to end with EOF (63f9360). | As strict. `Receive` must still give the right refusal. | It fails if the gateway hangs up without one. |
| `TestDoubtEndsByLaterAudits` keeps the third replica from becoming master (3a08365). | Stricter for its rule, with the same assertions. It no longer covers a handover to that replica, which it had only by accident. | It catches its mutant. |
| `TestReplicaHaltsAtAnEntryThatItCannotUnderstand` pauses for 400 ms, not 250 (3a08365). | As strict. The pause only sets the scene. | It catches its three mutants. |
| `quota_interests` and `restore_writes` have a case more each. | Stricter. | Each catches a mutant of its rule. |
| Two new tests, of a held renewal and of a proxy that hears nobody. | They can fail. | Each fails with its line of code removed. |
| Torture's example runs for 10 minutes. | It is only text. | |

## Unused sessions

The old limit of 45 s was wrong for a session that P6 keeps for longer. But the new one counted a whole lease and grace period from the start of the *calm*, though the session had been
opened, and its master elected, 5 to 36 s earlier. So it also let off sessions that were due well within the 45 s.

The 3,637 liveness seeds from 200001 to 240000 have 43 such sessions, in 41 seeds. Each expired at least 6.9 s before its limit, and about half did so within the old 45 s.

The limit now counts from the session's opening or from when the master took over, whichever is later, with a second to spare. It applies only if it falls after the 45 s.

| of those 41 seeds, failed | at a02c09d | now |
|---|---|---|
| the system as it is | 0 | 0 |
| a failover's grace period is 6 s too long | 0 | 20 |

After a handover the oracle still allows a grace period, since it cannot tell whether the successor had to count it as an election. In six of these sessions that is about 50 s more than they needed.

**One false alarm is left, with either form of the limit.** In a sweep of seeds 1 to 3,000, seed 2002 failed recovery. Its unused session was opened through a replica's own proxy, which was cut off a second later.
P6 then gives it a grace period, by our reading, but the oracle allows one only after a change of master. It does not know through which proxy a session was opened. [It does now](review-failover.md#seed-2002).
