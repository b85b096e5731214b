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

## What the first fix missed

An independent review of the real programs found two faults in it.

**A command could still change cells between its steps.** Behind a load balancer that led to two cells in turn, `raise-version` checked ours, raised the other's for good, and exited 0.
Each step kept an id of its own. A tenant's `holders`, which falls back on a session, also voted afresh.
Now a command has one id, which its first step sets. Every later hello names it, and there is no further vote. The id reaches the client library in the context (`wire.Errand`), so the library has no new option.
An operator's task that meets another cell tries again, and a tenant's `holders` fails. Test: `TestLastStepOfACommandNamesTheCellThatTheFirstFound`. On the real programs, `raise-version` raised ours and left the other.

**Questions timed out on slow servers.** The vote was a whole request for status, which passes over each server after a second, and shared the question's `--timeout`.
Now it asks for no status, has a `--timeout` of its own, and lets greetings race as the questions do. Test: `TestQuestionIsAnsweredInTimeBySlowServers`.

| the addresses are not those that the cell lists | no vote | first fix | now |
|---|---|---|---|
| `sessions`, greetings of 1.5 s, 1 to 5 addresses | 1.6 s | exit 3 at 10 s | 3.0 to 5.4 s |
| `sessions`, greetings of 1.2 s | 1.3 s | 6.7 to 8.5 s | 2.4 to 4.5 s |
| `holders`, round trip of 0.3 s, 2 of 3 hung | 1.3 s | 6.1 s | 5.0 s |
| `holders`, TLS, round trip of 0.45 s, 2 of 5 hung | 2.2 s | 7.0 to 7.7 s | 7.1 to 7.3 s |

What is left is mostly the vote itself, and to shorten that would let a stray win: `TestKnownIssueQuestionWaitsForTheVotesOfHungServers`.
A tenant's `holders` pays for it and then opens a session. With greetings of 1.5 s that took 11 to 17 s in all; without the vote it timed out.
