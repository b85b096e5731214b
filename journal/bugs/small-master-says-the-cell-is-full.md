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

Three cases stay open, and are known issues: a change of master during the dip, a disk that shrinks while a small voter is unheard, and any restart at version 2.
To save each voter's own figure in the state would close the first two, and has not been tried.

## Test

`TestCapDoesNotMoveWhileVotersHaveYetToReport`, `TestCapReturnsAfterAPassingChangeWhileAVoterIsAway`, `TestLastCapIsSaved` and `TestNothingIsRefusedForWantOfRoomUntilAMajorityHaveReported`.

## Cost

The cell's record has a new field, from cell version 3. At version 2 a replica knows the last cap only if it has applied an entry since it started, and otherwise goes by its own, as before.
In a cell that is over half full, changes wait for two audits after a restart of the whole cell. Audits are 0.2 s apart; the wait was not measured.
