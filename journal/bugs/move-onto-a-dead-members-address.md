# A cell that had moved onto a dead member's address could not replace that member

## How it showed

Found by independent testing of the real programs. A cell of three was moved. One member never came back, and another now had its address.
`member add` waited for the move to be logged, and `member remove` was refused until a member had been added.

## Cause

The move would have given two members one address, so it was never logged. The way out had been to remove the dead member, which is refused now that the voters are kept odd.

## Fix

A member whose address another has moved to is logged at a name under `.invalid`, which leads nowhere. It can be moved from there, or replaced, like any other.

## Test

`TestMoveIsLoggedOntoTheAddressOfAMemberThatWillNotReturn`.

## Cost

None.
