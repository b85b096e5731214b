# The previous release's `member add` said that a learner was a voting member

## How it showed

Found by independent testing of the real programs. Against a cell at version 3, the program of `a02c09d` added a member and printed that it voted. It was a learner.

## Cause

From that version a newcomer waits as a learner, which the answer says in a field that the older program does not know.

## Fix

The request says that its sender knows of learners. A cell at version 3 refuses one that does not, before anything is changed.

## Test

`TestOlderProgramMayNotAddALearner`.

## Cost

A new field in the admin protocol. Only this release's program can add a member to a cell at version 3.
