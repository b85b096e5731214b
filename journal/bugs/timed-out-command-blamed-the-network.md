# A command that timed out blamed the network

## How it showed

Independent testing of the real programs found it. In 3 of 12 `member` commands that the cell kept refusing, the error named a closed connection and not the cell's reason.

## Cause

The command reported its last attempt, even one that its own deadline had cut short.

## Fix

Such an attempt no longer replaces a reason that the cell has given.

## Test

`TestCommandThatTimesOutGivesTheCellsLastReason`. In the case that first showed the bug, 8 commands of 8 now gave the cell's reason.

## Cost

None.
