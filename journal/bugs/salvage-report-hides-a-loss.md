# A salvage did not say that writes were missing, or that its state was disputed

## How it showed

Found by an independent review.

The newest file of a log was lost. The backup lacked an acknowledged write, but its report had no `MISSING` line. Also, when a disputed directory
was set aside, `DISPUTED` stayed behind, so the report on that copy did not mention it.

## Cause

The report compared only the entries that could be read. The marker file was not among those that are moved.

## Fix

The report says `MISSING` if the last frame that can be read says that the log goes on, or if frames that can be read follow a gap after the last entry.
`DISPUTED` and `MARKS` move with the data. Every reason to think that a state is wrong is reported in a line that begins with `SUSPECT`.

## Test

`TestSalvageReportsThatTheEndOfTheLogIsLost`, `TestMarksAndDisputeAreSetAsideWithTheirData`.

## Cost

A crash between the end of one file of the log and the start of the next gives a `MISSING` line though nothing is lost.
