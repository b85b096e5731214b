# Independent testing of five changes to consensus

The commit tested was 67cb1235, and the changes were a7a6046b, 2b298ca1, 7bf320f1, 380ceb8d and 0caae155. Every replica was its own process. Narrow links were made by a router for each replica.
Writers owned their files, and checked reads against what had been acknowledged. No write was lost, and no read was wrong. Locks and sessions were not checked.

## Finds

1. **Since 7bf320f1, a snapshot on a narrow link can depose its own sender.** The follower that receives it now adds its complaint about probes, which in a cell of three makes a majority. The next master starts the snapshot again.
   At 10 Mbit/s, behind routers that send small packets first, a follower had not got 100 MB after 190 s and five resignations. With the commit reverted it took 90 s. Once, writes stopped for 6.4 s.
   It showed in four of five such runs, and in 3 of 14 behind plain queues. A build that ignored a follower's complaint during its snapshot passed two runs.
2. **A snapshot that overflows a plain queue of 400 ms or more can make its sender seem silent,** and so start again. In one run two followers had not caught up after 150 s, where the link needed 48. The release 847fe015 has such elections too.
3. **A voter whose sync hangs counts as sound when it is the one to leave.** Beside a dead voter, the dead one must therefore be replaced first.

## What held

- There were 196 cold starts of three or five replicas with a minority of empty disks, in random mixes of this release, 847fe015 and a02c09d. All were whole within 1.6 s. Only five had this release as master and an empty a02c09d.
- An empty disk took no id from a master that was cut off. The program from before the fix did, in the same script.
- One dead member of three or four was replaced, and two of five at cell versions 2 and 3. A cell shrank by its master and a dead voter. Handover, backup, a new disk and rolling restarts worked with a voter down.
- Four cells ran under a flood with a minority of slow disks or links. Handover, SIGTERM and replacement worked, and writes stopped for at most 2.3 s. When the master's disk was made slow as well, they stopped for 6 to 10 s, as before the changes; a majority was then unwell.
- Cells whose disks were all slow kept their spare replica. Beside a voter whose memory had been corrupted, status counted none, and sound voters could not be removed.
- Both histories of the shrunken cell were run. They show the same status and elect nobody, and a vouch ends the first. The model finds the loss under `OneSureVoterWillDo`. We found no gap in the argument.

## The changed tests

- `TestReplicaThatWasAwayAnswersAMasterThatJoinedMeanwhile` is as strict about its bug. The old and the new form each pass three times, and each fails if a replica does not answer on its caller's connection.
  The new form no longer has the replica come back to find that a member was removed, and asserts nothing about that. This was not its subject, but the case can still arise, when two dead voters are replaced in turn.
- The others were checked by reading. `TestEmptyDiskTakesNoIDFromADeposedMaster` keeps its steps and its limit. `TestNoVoterIsSpareBesideOneInDoubt` asks for exact numbers, though after two timeouts where it had one.
  `TestSoundVoterDoesNotLeaveBesideADoubtThatANewMasterHasNotHeardOf` asks for the refusal's text too. All are as strict or stricter.
- `TestVoterThatSyncsNoEntriesIsNotSpare` replaces a test of one hung voter after 10 s by one of two after 1.5 s, with three faults. It is stricter.
- 0caae155 weakened the promise R29, and 67cb1235 has restored it.

## Leads not tried

We did not try fair queueing or long round trips, a rebooted follower that catches up from the log on a narrow link, cells of seven, TLS, or the wrong MTU for which 7bf320f1 was made.
