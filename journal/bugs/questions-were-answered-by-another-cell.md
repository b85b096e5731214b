# An operator's questions were answered by another cell

## How it showed

[The vote on which cell is meant](stale-address-led-to-another-cell.md) left out `bastion sessions`, `session`, `holders`, `slow`, `top`, and the questions that `evict` asks.
On the real programs, with a stray first among four addresses, 12 of 12 `sessions` listed the other cell's, and 12 of 12 `holders` said that a held lock's file did not exist.

Reading every other way of dialling showed a second fault. `member`, `handover`, `evict`, `vouch`, `backup` and `raise-version` voted afresh for each attempt.
So one that had begun in the right cell went on in a stray's, if its own fell silent for a second. The Python client has no way of dialling but the one that votes.

## Cause

Questions need no session, and have a small client of their own (`diag.Client`), which took the first connection that it got. An operator's task kept no id from one attempt to the next.

## Fix

Before its first question that client fetches the status, which votes, and it then names that cell in every hello. A task keeps to the first cell that it finds.
`evict` asks, evicts and waits in one cell. The status page asks its own process, and needs no vote.

## Test

`TestStrayAnswersNoQuestion` and `TestCommandKeepsToTheCellThatItFoundFirst`. On the real programs all 24 commands now asked the right cell.

## Cost

These commands make one more connection, and start as slowly as any other: with one replica of three frozen, up to 1.2 s where they took 0.2. If the addresses tie, they exit 3 and say where each leads.
