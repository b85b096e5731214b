# A cell that had shrunk from five to three waited for a vouch

## How it showed

The recorded check found it, in seeds 120008 and 120028. Two voters had been removed, and were to be added again. Meanwhile two of the other three rebooted.
All came back with sound disks, but the cell elected no master, and `member add` failed until the run ended. Nothing was lost.

## Cause

It follows from [the limit rule](grown-cell-loses-writes-to-old-disks.md). A cell that may have five voters allows for two bad disks. Those are a majority of three, so three voters need a majority with proofs, and a reboot erases a proof.

## Fix

**This is open.** No rule for elections can lift it while such a cell may grow as it does now. Take voters A, B and C, and two histories:

1. C is cut off for a while. A and B reboot.
2. C is cut off for a while. A and B grow the cell to five and commit writes. They then reboot on disks from before that, out of reach of the two newcomers.

The second has two bad disks of five, which P7 allows. In both, A, B and C have the same disks and memories, and get the same messages. So a rule that elects a master in the first loses writes in the second.

The model finds that history for both rules that we tried: to hear from every voter (`SmallPastsInDoubt`), and to ask also that one of them has a proof (`OneSureVoterWillDo`).

So the second history would have to be forbidden. We see two ways, by argument only:

- A shrinking lowers the limit for good. The cell could then never have five voters again.
- A small cell grows only once all of its voters, and all that it has replaced while small, have synced an entry that announces it. One sound disk would then refuse the past.
  But a cell that has replaced a dead member could never grow again.

Neither binds a master of an earlier release, which may always come back at cell version 3. So each needs a new cell version, and takes away a change that is now allowed. We built neither.

## Test

`TestKnownIssueShrunkenCellWaitsForAVouchAfterTwoReboots` is the first history, and is expected to fail. `TestOldDisksOfACellThatGrewAgainElectNobodyBesideAProvenVoter` is the second, which a fix must still pass.

## Cost

None. Status names the `bastion vouch` that ends the wait.
