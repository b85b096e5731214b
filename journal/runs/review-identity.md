# An independent review of identity and membership

It attacked P13, P7, P1 and the master lease as of `e74808c`: `internal/core/consensus`, the replica's routing and snapshots, and how
proxies, clients and commands keep to one cell. It read the code against the model, wrote directed histories, and ran cells with
real sockets and disks. It reproduced no lost write, second master or panic in the product. All that it found cost service or misled the operator.

## Reproduced and mended

| what happened | why | test |
|---|---|---|
| A sound replica that started beside a stray replica of another cell could serve no client, until it was restarted. | If the first report that its proxy heard was the stray's, the proxy took the cell to have no members, and closed all its links. | `TestReplicaStartedBesideAStrayServesClients` |
| A proxy that started while the cell had no master served nobody, for good. | After one round of its addresses it kept to whichever cell answered, even a stray replica's. It now waits for a cell with a master, and serves status meanwhile. | `TestProxyIsNotCapturedByAStrayReplica` |
| A restarted cell with one empty disk could wait for that replica's snapshot. | Once its admission was committed it was no longer excused. The same fault was found and mended independently, while the review ran. | `TestRestartedCellServesWhileAnEmptyDiskIsRefilled` |
| A copy of the master's directory was not told why it was ignored, and did not show in status. | Only a master looked for a second run, and a copy of it never calls on its own name. | `TestCopyOfTheMasterIsToldWhy` |
| A restarted cell that waited for a newly promoted voter did not name it. | Status looked only at the applied membership. | `TestStatusNamesAVoterWhosePromotionIsPending` |

The existing checks missed the first two because no test ran a real proxy beside a replica of another cell. `TestProxyAndSessionKeepToTheirCell` now
also shows that neither a proxy nor a session joins a cell that is founded again at the same addresses.

## The tests that the change had altered

Each was run against mutants of the rules that it guards.

- `TestVotesForgottenInTurnElectNobody` catches the mutant that its predecessor caught, but only in an election by every voter. An election by a sure majority is
  covered by `TestVoteFromBeforeACrashCannotCompleteAQuorum`. Nothing noticed if a restarted voter confirmed its earlier run's vote, and that test now does.
- `TestLostCopyDoesNotCount` had come to check only that the second copy existed. It now checks that the master heard of it. No mutant of a single line makes it fail,
  since a lost run's old acknowledgement is now refused on several grounds.
- `TestPowerCutAsLearnerIsPromoted` and the tests that use `forceElection` still catch their mutants.
- The random histories had become weaker in three ways. A member with the wrong ids was not waited for, so every member must now end as a proven voter.
  A copy of an entry on a removed or foreign namesake counted toward a majority. And founders could be prepared again after the cell had had a master; that step
  also panicked at seed 5616, where a founder had been retired.

## Left

- After a restart of the whole cell, a replica that is intact but far enough behind to need a snapshot holds up the first commit until it has one. At `ea71ce9` the
  others served at once. To excuse it would be unsafe: it is not a bad disk, so two of the others may be. The runbook gives the way out
  (`TestOperatorVouchesForACellThatWaitsForASnapshot`).
- A founder that loses its disk before the founders have met must be prepared again by the operator.
- A command that is given a stray replica's address may get its status from the stray, which has no master. This is from reading only.
