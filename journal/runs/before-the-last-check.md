# An early run of the last check

An independent review ran it on three or four crowded cores, often beside loads that took the whole machine. It found no lost data and no wrong answer.

## P10 when every link is 200 ms late

[The last review](review-of-trees.md) left `torture --seed 101 --duration 45s --trials slow_links` failing in 3 runs of 6, with longest waits of 4.0 to 5.2 s.
A session's first lease now counts from its first connection, in Go and in Python (`45d19ed3`). It may not count from a later one, since the cell may only repeat its answer to the first Open.
Then all of six runs passed, with 3.7 to 4.0 s. They used the Go client, with a trace added. It costs a word in each session.
A newcomer takes about 0.4 s to connect, 1.5 s to open, and 1.2 to 1.7 s for its call.

The simulator's check of L2 counted from the making of the session. It now counts from the step in which it sees the Open first sent, which is what the protocol says.
With a client that counts from its latest connection, 35 of 60 seeds fail. Three tests had made an Open late by connecting late, and now connect early. Their assertions are the same.

## The simulator

12,500 new seeds over ten families had no violation. A seed took 0.18 to 0.24 s of CPU.
Seed 7102390 fails at `515ea7c6`, and names another history now. Its trace shows an audit of one against one, after which the two hand the mastership to and fro. Neither can know that it is right,
so neither may give the third a snapshot. That has no plain fix, and stays a known issue.

## The reproductions

| of | pass | out of date | known, or in the changelog | no verdict | not run |
|---|---|---|---|---|---|
| `b30bd03c` | 28 | 0 | 0 | 0 | 2 |
| `a02c09d` | 84 | 15 | 3 | 2 | 17 |
| `ea71ce9` | 29 | 17 | 1 | 2 | 0 |

Most ran at cell version 5, before the fix above. Sixteen of the passes came only at a second or third run, with more CPU. Before that they had timed out or failed in their set-up, but for one:
a cell that had lost power had no master for 30 s, while two of its replicas were unreachable on the starved machine.
Those with no verdict timed out or stopped in their set-up. Those not run are mostly floods.
Copies of seven others, with only their set-up mended, held; one of them stops before its last case, which needs a cell that stays at version 1.

The power cuts, the upgrade from `b30bd03c` under load and the recorded formats each passed once.
