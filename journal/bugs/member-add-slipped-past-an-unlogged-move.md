# `member add` did not wait for an unlogged move just after a restart

## How it showed

Found by [independent testing of the real programs](../runs/testing-operators-tools-a-third-time.md).

Three voters were moved, and one never returned, so the move could not be logged and `member add` waited. When the other two restarted, the add went through, in four cells of four.
The newcomer learned addresses that were out of date. No lasting harm was seen.

## Cause

A master knows of a move only from the others' lists, which are sent every 0.25 s and forgotten after a second. It can be elected before any has come.

## Fix

A master holds an addition until 0.75 s after its election, or 2.25 s if its own list differs from the log. It counts from the election and not from its start, since lists also lapse in an outage.

To wait 0.75 s in every case was not enough. A member that has kept its address votes over the moved master's own connection, but sends its list to the logged address until its own lists have settled.
The add still went through in both such cells.

Independent testing then got the add through by pausing the master for 1.3 s, in which the lists lapse. A master that has known of a move now goes on refusing for as many exchanges as it would wait after an election (`TestMasterAddsNobodyJustAfterTheListsOfAMoveHaveLapsed`).

This is a wait and not a proof: a master that hears none of the lists for that long knows of no move, and cannot tell that from a cell which has not moved.

## Test

`TestNewMasterAddsNobodyBeforeItHasHeardOfAMove`. With the real programs, the add now waits through five restarts in all four cells.

## Cost

An add just after an election takes that much longer.
