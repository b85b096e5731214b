# A relay could refuse its own cell, or a sound client of it

## How it showed

Both cases were found by reading, in reviews. Neither was seen on the real programs.

## Cause

1. A relay ignored another cell's reports, but not its other frames. It noted their revisions, and then found that its own master lacked them. With no master it passed on their replies too.
2. A new master reports the gap that it plans to skip. If it is deposed first, a successor with an earlier wall clock draws revisions there. A proxy that had heard only the first told such a client, for good, that the cell had gone back in time.

## Fix

1. A relay takes nothing from a link whose last report named another cell.
2. While the gap is only planned, it still passes on nothing for that client, but tells it to try again.

## Test

`TestRelayTakesNothingFromAnotherCellsMaster` and `TestClientIsRefusedForGoodOnlyByAGapThatIsCommitted`.

## Cost

A client of a cell that really has gone back is told so one commit later.
