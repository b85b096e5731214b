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

## Still open

Independent testing got the add through in eight cells of eight. The master had moved, and its only live follower had kept its address and was restarted every 0.9 to 1.5 s.
By our reading, that follower answers over the master's own connection at once, but never runs long enough to send its list to the master's new address.
In all eight the replacement finished, and the cell survived a handover to the newcomer and the loss of the former master.

We tried having a master refuse whenever its own list has it at an address that the log lacks. But one list proves nothing: it may only spell the address in another way, and then it is never logged.
Such a master refused every addition to a sound cell (`TestMasterWhoseListAloneDiffersAddsAMember`), which is worse.
To refuse only once a majority has been heard to agree was not tried. It would leave the same gap for a master that is elected during the restarts.

Test: `TestKnownIssueMasterThatHearsNoListsAddsAMemberDuringAMove`.
