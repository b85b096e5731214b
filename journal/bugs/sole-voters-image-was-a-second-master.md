# A sole voter's image was a second master, with `--bad-disks 0`

Found by an independent test of replicas and disks (N62). A cell of one grew to three, and twelve days later its founder was replaced. No command asked for `--images-destroyed`.
An image of the founder then elected itself, and granted a lock that the cell had granted too.

**Cause.** A sole voter's log never expires, because "no change of voters overlaps it". With no bad disks one voter is overlap enough, so the growth passed, and its past was forgotten after 9.4 days.
The model had both rules. Its one search of such a cell shrank to one voter, and had no changes left to grow and replace. The simulator founded no cell with `--bad-disks`.

**Fix** (`consensus/sole.go`). Growth from one always takes the word. That leaves the cells that release 0.8 has grown:

| option | why not alone |
|---|---|
| Never forget a sole voter's past, so that it leaves only on the word. | It may have left already. And of a cell that shrank to one and grew over 9.4 days ago, nothing records who it was. |
| Let a sole voter's log expire, if no disk may be bad. | A cell of one would lose its exemption for good, and an image may hold 0.8's program. |
| Let it count as expired at once, like an undated log. | Every such cell of one would need a vouch after a reboot during its upgrade. An image under a week old is of a present member, or left on the word. |

So the first two are both built. The log expires only until a stamp, or the founding, says that the cell is at version 9, whose masters all ask for the word.

**Tests.** `sole_test.go`, with four mutants. In the model `SolePastExpires`, which is 0.8's rule, loses a commit, and each half of the fix is safe by itself. Those searches begin with one voter:
one that shrinks first needs seven entries, and was stopped unfinished after 25 s. The simulator's seeds from 160,000,001 declare their bad disks.
Without the word at a growth, 2 of the first 300 break P7 or P13. With it 1,400 passed. Real cells that 0.8 had grown were tried too: the image found its log expired, and an upgraded cell asked for the word.

**Cost.** Such a cell of one needs a vouch after a week off, until it is at version 9. One that grew below version 9 is asked for the word when that voter leaves, even if it was given at the growth.

**What remains.** An image that is run by 0.8's own program, if its voter left under 0.8 or its past was forgotten as above. No code of this release takes part in that. The guarantees say to destroy it.

A later independent test showed that this release too serves from such an image while it is under a week old, which the guarantees had denied. That is a bad disk of a present member, in a cell that allows for none.
The image is just like the disk of a cell of one that never grew, so only the third option would stop it, at the cost of a vouch after every reboot of such a cell.
The guarantees were corrected, and `TestKnownIssueYoungImageOfASoleVoterOfVersionEightElectsItself` shows it.
