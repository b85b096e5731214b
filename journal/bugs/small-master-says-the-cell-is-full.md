# After a restart of the cell, a master with a small disk said that the cell was full

## How it showed

Found by independent testing of the real programs. Three replicas had disks of 64, 400 and 400 MiB, and 19 MiB of files. After all three restarted,
a waiting write was refused as over a cap of 16 MiB, in 4 restarts of 16. The true cap was 100 MiB.

## Cause

Replicas report their room with each audit, and the reports are kept only in memory. A voter that had not reported was taken to be like the master.

## Fix

The state remembers the cap of the last entry, and a voter that has not been heard is taken to have that one. So the cap does not move unless the reports show that it must.

Until a majority have reported, the master's figures are also provisional. It then refuses no change or new session for want of room, and has the client ask again instead.
That includes every change that frees nothing, if the files take over half of the provisional cap. To set no cap meanwhile would have let a tenant pass the real one at each restart.

Our first fix gave an unheard voter the median cap of the others. Independent testing broke it both ways: a tenant wrote twice the cap and filled two small disks,
and a cell whose large disks were away refused writes. No guess from the reports alone is right in both cases.

Independent testing broke the second fix too. With one voter unheard, a stray file filled another's disk for five seconds, and the cap stayed low for good: each entry's cap was worked out
from the assumed one, and then became it. A master now keeps the assumption with which it took office, for as long as a voter is unheard. So after a passing dip, or rise, the cap is what it was before.

That left two cases: a change of master during the dip, and a disk that shrinks while a small voter is unheard. No single saved number is right in both.
So from version 3 the state also keeps each member's own last figure, which the master logs with an audit, at most once a second, if one has changed. A voter that has not been heard counts with that figure,
and with the last cap only if it has none. A restore drops the figures, since they are of another cell's disks.

A cell below version 3 can save neither, and that stays a known issue.

## Test

`TestCapDoesNotMoveWhileVotersHaveYetToReport`, `TestCapReturnsAfterAPassingChangeWhileAVoterIsAway`, `TestLastCapIsSaved` and `TestNothingIsRefusedForWantOfRoomUntilAMajorityHaveReported`.
For the members' own figures: `TestCapReturnsAfterADipDuringWhichTheMasterChanged`, `TestCapFallsWithADiskWhileASmallVoterIsAway`, `TestMasterGoesByTheSavedCapOfAVoterThatItHasNotHeard`,
`TestMemberCapsAreSavedUntilARestore` and `TestMembersCapsAreNotLoggedBeforeVersionThree`.

## Cost

The cell's record has two new fields, and an entry one, from cell version 3. An audit's entry grows by about 25 bytes a member when it carries the figures. At version 2 a replica knows the last cap only if it has applied an entry since it started, and otherwise goes by its own, as before.
In a cell that is over half full, changes wait for two audits after a restart of the whole cell. Audits are 0.2 s apart; the wait was not measured.
