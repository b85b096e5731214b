# Independent testing of the rule that keeps the voters odd
This is a record of independent testing of commit 35dd799, on the programs built from 9dc9755.

## What ran
- Random faults struck 465 changes of membership (swaps, growth by two, shrinking by two) in cells of one, three and five, and in one founded to grow (seeds 1 to 8).
  They were kills, loss of every witness, cut links and wiped disks, up to a minority of both memberships, often with the leaver dead. In half the runs links were cut
  first, so that the change was often still uncommitted. None of 43,217 acknowledged writes was lost, none of 58,584 reads was stale, and every cell recovered, with a vouch only in cells below their size.
- Scripts covered the removal of the master and of a sole voter, a lock held through three such swaps, each command typed twice, a raise of the version in the middle of a
  replacement, moves with a learner or a dead member, a voter that missed a whole replacement, and old disks left alone with members that never heard of their removal. All held.
- The recorded check passed seeds 93005 and 93015 under its members theme, in both of its copies.
- The second copy gives those seeds its theme of double faults, with no change of members. There 93015 passed, and **93005 broke R27**: a PUT took 5.8 s while the master's syncs
  were slowed, and four other cells ran on the same four cores. One more run on idle cores passed (3.6 s). The cause was not established.
- One run of torture (seed 7, 150 s) failed: see the third find. The 19 mutants of the identity, limit and odd-voters rules were all caught.

## What was found
1. A moved cell could neither remove nor replace a dead member whose old address another member had taken. The script passes at 05f4386.
2. The previous release's `member add` said that a learner "is a voting member". At 05f4386 it is refused.
3. If two replicas on one machine exchange their directories' paths, the second to start is stranded, and the cell can be left without a master.
   This is older than the commit, and still there at 05f4386. Torture counts that fault as harmless, so it can fail at random.

## Are the changed tests as strict?
- The check's patch weakens no judgement. Its "re-add" fault still uses a name again, now in four steps. It counts a learner as a voter, so it owes service with four of six, as it did.
- The two expected failures were only renamed, and have passing twins at version 3. The mutant "promoted before it is proven" moved with its code. As strict.
- `TestRemovalIsNotAcknowledgedBeforeItIsFlushed`, `TestRemovedReplicaDoesNotAnswerForItsName`, `TestReplicaThatWasAwayAnswersAMasterThatJoinedMeanwhile`, `TestLoadThroughShrinkingAndRestart`
  and the combined faults' reuse of a name reach the same states by the new steps, and assert the same or more. The changes to the tests of roles and of a halted newcomer are of signature only. As strict.
- `TestAuditIsJudgedByTheVotersOfItsTime` asserts the same, at version 2. As strict.
- `TestRemovedReplicaIsAddedAgainOnlyWithAnEmptyDisk` is slightly weaker: the member that is added again now ends as a learner. `TestRemovedReplicaDoesNotAnswerForItsName` still shows a reused name voting.
- Two tests were not changed but now show less. `TestAMovedCellTakesANewMember` ends with a learner. `TestOperatorIsNotLedToAnotherCell` asks for a removal that any cell now refuses, so only its check of the message has force.
- The consensus package's random faults keep the old rule and the old oracle in a third of their seeds. The rest accept a proven learner, as they must. As strict, with fewer seeds for the old rule.
- The simulator's excuse for a stuck cell is narrower in the main: no sound disk may record the change, and the cap fell from 5% of seeds to 1%. It no longer asks for exactly half of the voters to be bad.
  An even number of voters now fails a seed, and restarts are checked beside a learner too. Its operator now vouches for a removed member if status asks, which is new help but honest.
  In 150 seeds before and after, changes with a bad voter came in 14 and 12, and names used again in 16 and 12. As strict for version 3.
- Torture's budget is stricter, since two disks may be wiped at any time. `reuse_name` ends in the same state, though no fault strikes its stand-in; it did not come up in the one run.
- **`remove_then_add_member`, and the simulator's paths through an even number of voters, have no equal successor.** The step is refused at version 3, but ships for version 2, and a cell may be founded even.
  Those are left to the model and the consensus package's tests. Torture never shrinks or grows a cell.
- The model keeps every earlier search, and without `-odd` allows the same changes as before. This was read and not run.

## Not covered, and leads
- Power cuts were kills with the witness deleted; no unsynced data was dropped. The random faults ran without TLS or proxies, and read back writes but took no locks.
- In a cell founded with four, the runbook's replacement stops halfway: the newcomer votes at once, and the removal is then refused until a second is added.
- Status does not show that an unreachable member is only a learner.
- From the code only: a learner whose store is stuck, or whose state is in doubt, counts as ready to take a voter's place.
