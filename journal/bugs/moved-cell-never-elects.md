# A moved cell in which two replicas kept their addresses never elected a master

## How it showed

Found by an independent review.

Three replicas of five were started at new addresses, as the documentation allows. The other two had the longest logs, and the cell had no master for good.
Also, while one moved replica was down the new addresses were not logged, and a member that was added then learned the old ones.

## Cause

A replica went by its `--members` only if it had moved itself. Those that stayed called the old addresses, so their campaigns reached too few.

## Fix

Every replica calls a member at a new address once that member and a majority of the voters list it. That is what the master needs in order to log it, so a copy that runs elsewhere is drawn in no sooner than before.
While there is such an address that is not yet logged, the master adds no member, and says why.

## Test

`TestReplicaThatKeptItsAddressFindsThoseThatMoved`, `TestNoMemberIsAddedUntilAMoveIsLogged`.

## Cost

`member add` waits while a move is unfinished.
