# A cell that had grown lost writes to old disks

## How it showed

Found by an independent review.

In a cell that had grown from three to five, two disks went back to the time of three. With a third member, which had missed the growth, they elected a
master of their own: acknowledged writes were lost and sequencers repeated. One disk was enough in a cell that had grown from one. A cell that shrank to three
and grew again under the same names did the same, though every `--members` was right.

## Cause

To hear from every voter proves something only if fewer than a majority of them are bad. Five voters allow for two bad disks, which are a majority of a past of three.
The only guard was `--members`, which an image of a machine brings back with the data, and which left out the names of former members.

## Fix

The founding fixes a limit, which is therefore on every disk (`consensus/limit.go`). The cell never grows past it, and a membership whose majority is within it needs proofs or a vouch.
The check of `--members` stays, without its exemption, for cells that grew earlier. The simulator's old disks now bring back their old `--members`, and the model has the rule, with four controls.

Having every old voter hold the growth is not enough: a model showed that a dead member which was replaced can return on its own disk beside two old images.
Two cases stay open, and are in the README: former members on old disks, unless the cell was founded with `--require-proof`, and the pasts of cells that grew before this fix.

An independent review then found that `restore --grow-to` or `--require-proof` raised only the founders' directories to cell version 3, and left the cell at its backup's.
Status then offered a way back that did not exist, and a new member of an older release was "catching up" for ever, with no reason given. Such a cell now starts at version 3
(`TestCellThatIsRestoredWithAPlanShutsOutReleasesThatKnowOfNone`). A replica that waits for proofs also says so in its log again.

## Test

`TestOldDisksOfASmallerCellElectNobodyWhateverTheyAreTold`, `TestOldDisksOfACellThatShrankAndGrewAgainElectNobody`, `TestCellDoesNotGrowPastItsLimit`, and on real processes `TestDiskOfASoleVoterDoesNotTakeOver`.

## Cost

A cell cannot grow unless it was founded with `--grow-to` or `--require-proof`. One that is two or more below its size, as five that have shrunk to three, needs a vouch after most of its machines
restart, and so does one that is founded below its size at its first start. If half of the voters of such a cell have bad disks, it needs a salvage.
A cell of three whose `--members` still lists two former members is now taken for one that may have grown, until the list is corrected.
A cell that grew under an earlier release keeps the size that it has at its upgrade, so upgrade it while no replacement is half done.
The founding and the position each have a new field, written only if the limit is not the usual one. `init` now labels the directory with the newest cell version at once.
