# Member changes lost the history, and succeeded

**Found by** an independent test of the operator's tools in a cell at its limits.

**How it showed.** The history was lost, with every command succeeding, when the only replica was replaced; when a cell was moved over 8 Mbit/s; when the source was paused during a copy; and when three disks were emptied in turn, each as soon as status had a failure to spare.

**Cause.** A hole counted as lost once an attempt had failed, and the replica then said that it was not copying. It said the same before it knew any peer, and between a snapshot and the next Save. A page of 1 MiB had one second to arrive. A removal went ahead unless somebody objected within 250 ms. Status said nothing of the history.

**Fix.**
- A replica remembers what each peer has said of each hole (`search.go`), and tells the master which peers have said that they lack them all.
- A removal needs a member that stays to say that it has reached the master's revision and needs nothing from the leaver (`mayLeave`). A leaver that does not answer is given up after a minute, and only while it still does not answer.
- A page may take five minutes while its peer answers pings.
- Status shows who is copying, and its summary counts the whole copies. `may_empty` refuses if there is only one. Readiness and voting do not wait.
- A peer names the purges in a hole even if it has dropped their events, so a replica that cannot copy them erases all the same.

Rejected: counting a replica as copying until every peer has answered. Every old history begins with a hole, so after a restart one dead member would have held up every removal.

**Tests.** `TestAPeerThatCouldNotBeAskedIsStillNeeded`, `TestAPeerThatHasSaidThatItLacksAHoleIsNotNeeded`, `TestTheHistoryIsCopiedOverANarrowLink`, `TestNoMemberLeavesWithTheOnlyCopyOfTheHistory`, `TestStatusHasNoFailureToSpareWhileOneReplicaHasTheHistory`, `TestAPurgeHoldsAtAReplicaThatCannotCopyItsEvent`.

**Cost.** Three new fields, which 0.8 ignores. A removal over a narrow link takes as long as the copy. If every replica that stays has restarted with a gap since a member died, its removal waits until a minute after that restart. A paused peer delays the showing of a gap by about 3.5 s.
