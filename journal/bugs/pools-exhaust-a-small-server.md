# One tenant could exhaust the memory of a small server

**Fixed for the pools. The connections themselves [came later](connections-outgrew-a-small-server.md).**

## How it showed

[An independent review](../runs/review-bounds.md) noted that the budgets were constants, and far more than the machines that `docs/capacity.md` advises. We then ran the floods of `lab/hostile` for 25 s with no pauses,
against real servers that had `GOMEMLIMIT=1GiB`. The figures are each process's peak resident memory in MiB, from one run each, on three cores of a busy machine:

| flood | replicas, before | after | proxy, before | after |
|---|---|---|---|---|
| half-sent frames | 1,189 to 1,218 | 545 to 585 | 1,179 | 619 |
| all twenty | 1,100 to 1,126 | 867 to 936 | 947 | 625 |

## Cause

Only the files and the sessions were sized to the machine. The ports' buffers, the proxy's and the master's pools, the answers on their way and the log were not.
Nor did anything but the descriptor limit bound connections, or keep garbage within the machine.

## Fix

Package `budget` gives each of them as a part of the server's own memory, between two bounds. They follow its own memory and not the cell's cap, which suits only a majority.
A proxy with 8 GiB and a replica with 16 have the budgets that they had, except that such a replica's own proxy holds half as many answers. A core that is given no figure, as in the simulator, has those too.

Unless the operator has set `GOMEMLIMIT`, Go's limit is now seven eighths of the memory.

## What remains

What TLS kept for a hostile connection is now [freed or charged](tls-kept-what-a-caller-sent.md). But 20,000 connections still hold 0.3 GiB that no budget counts, or 0.7 if they are hostile.
Two remedies were worked out before that fix, and neither was built:

- To allow only as many connections as fit at their worst. A proxy with 1 GiB would take under 2,000 clients, and the main job puts 13,000 on each. So connections follow the memory only beyond 20,000.
- To charge a connection for good once it has sent a large record. Honest ones that have each written one large file would then fill the budget while idle, and it would close those that are at work.

## Test

`TestBudgetsFitTheMachine`, `TestConnectionsFitALargeProxy` and `TestConnectionsFitALargeReplica` in `budget` check the sums. `TestTheMastersPoolsSuitASmallMachine`, `TestAProxysPoolSuitsASmallMachine`, `TestTheLogSuitsASmallMachine`,
`TestThePortsBudgetsSuitASmallMachine`, `TestPacerHangsUpOnWhoeverHasFilledIt` and `TestFloodsOfAnswersOnManyLinksCloseNone` check that each is heeded, and `lab/hostile` that real servers keep to those of their ports.
`TestConnectionsFitASmallProxy` is expected to fail.

## Cost

The main job at a tenth of its size, with replicas of 1 GiB and one proxy of 512 MiB, had no failed operation and lost no session. It was not run at full size on small machines.
[Independent testing](../runs/testing-memory-budgets.md) found replicas of 1 GiB or less slower under large writes, and that those of 512 MiB outgrow their machines.
The smaller pool also [made bursts of writes fail](full-proxy-failed-writes-at-once.md), which is fixed.

A small server refuses calls, and closes connections that hold much, sooner than it did. That matters most for HTTP and gRPC, whose connections are charged 192 KiB each.
A proxy with under 2 GiB has room for fewer strangers, so it is easier for one to keep out others at its address.
A small replica keeps less of its log, so a follower needs a snapshot sooner. At a million sessions and 8 GiB it keeps at most 512 MiB for one that is away, where it kept 576. That size was not run again.
