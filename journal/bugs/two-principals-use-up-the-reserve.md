# Two principals could use up the cap's reserve

## How it showed

Found by an independent review.

One principal filled the cell. Another borrowed from the reserve, the first overwrote her files, and she borrowed again. A third could then make no file, not even an empty one for a lock.

## Cause

A principal may borrow by how little it has, and a file belongs to its last writer. A change that added nothing to the cell was never
checked, though it moved a loan to a principal that could not have had it. Deleting and creating in one change did the same. So
did a longer ACL, which is charged to the node's writer and not to whoever sets it.

## Fix

From cell version 3, a change that leaves the cell over its cap is also judged by what it adds to its own principal (`checkBorrowing`).
To refuse every overwrite of another's file would have let one tenant stop the others' writes by filling the cell. So a file that gets no larger stays with its earlier writer.

## Test

`TestTwoPrincipalsCannotUseUpTheReserve` in `core/state`.

## Cost

It needs cell version 3. Over the cap, a large principal cannot move another's file, only an administrator can lengthen the ACL of another's node, and quotas can count a file for an earlier writer.
