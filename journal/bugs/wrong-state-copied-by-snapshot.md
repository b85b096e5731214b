# Copies of a wrong state outvoted the right replicas

## How it showed

Found by an independent review.

One replica of five had one wrong file. It was master when two others needed snapshots. At the audit of that file the three
outvoted the two that were right, which set their data aside and took the wrong state too.

## Cause

An audit counted every voter's hash as an opinion of its own, though a state that came by snapshot only repeats its source.

## Fix

A state that came by snapshot is marked as a copy before it is installed, and its digests say so. Only a majority of originals has a replica
set its data aside, and for a doubt all the copies with one hash count as one at most. The mark ends when an unbroken run of audits has confirmed
the whole state. The rules are in `node/audit.go` and `node/confirmation.go`. The weaker rules that fail are in `model/README.md`.

Three cases are left, and are under "Known issues" in the README: every right state is replaced before the audit, a wrong master serves until the
audit, and a careless release gains a majority. A state that came by snapshot under an earlier release has no mark.

## Test

`TestCopiesOfAWrongStateDoNotOutvoteTheRightOnes`, `TestCopiesAreNoSecondOpinion`, `TestOnlyAnUnbrokenRunOfConfirmationsEndsTheMarks`,
`TestCopyIsMarkedOnDiskUntilItIsConfirmed`, and `model/copies`.

## Cost

For 10 to 20 minutes after a snapshot at full size, or longer while a voter is down, a difference may need an operator where it used to be repaired.
With three voters, or when most states are copies, it can stop the cell until then. Installing a snapshot takes two more syncs. The data directory has a new file,
`MARKS`, and digests have a new field; earlier releases ignore both.
