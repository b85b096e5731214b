# Testing the complaints about slow masters, and the client's stalled handshakes

This tested the second form of [the fix for stalled handshakes](../bugs/hung-servers-outlasted-sessions-after-an-outage.md) (`b7ee2f38`), which `1bf9ee20` has since replaced.

Independent testing ran the programs of `b7ee2f38` as separate processes, side by side with `847fe015`, on a very busy machine.

## Stalled handshakes

The Go client that gives way after 1 s was worse than its bug. In a storm of 4,000 clients in TLS at starved servers, it lost 708 to 3,322 sessions in each of six runs. The client of `847fe015` lost none in five, and 1,541 in the most crowded.
A patched client that waits for 2 s lost none in three runs, with longest waits of 27, 55 and 31 s, against 32, 40 and 28 s for the old one. In a fourth, more crowded run it lost most, and so did a client that never gives way.
With two replicas hung after an outage of 44 s, both forms lost no session, where the old client lost 3 of 40. Six `Dial`s of 40 still took 5 to 7.7 s in each form, which was not traced.
In one storm in the clear the new client lost none and the old 674. In one storm of 1,500 Python clients neither lost any.

## Complaints about a slow master

On links of 10 Mbit/s, a client that read for 1.5 s and paused for 6 s made the master hand over at every burst, in both releases. With shorter pauses, the new release moved more often in two pairs of nine (9 times against 4, and 5 against 1), and equally often in the rest.
Four steady loads moved it 7 times against 5. No other client waited for over 0.6 s. A bursty flood of writes on four crowded processors moved neither.
Under far heavier overload the new release changed masters more often in eight pairs of ten, and never less often. Where reasons were recorded, nearly all were elections after silence. That was not traced.
A checking writer saw no lost write or stale read in any run.

## Not tried

Cells of three and seven under floods, floods in TLS or with fair queueing, the case of two narrow masters that the fix is for, and the parent of `00549308` as a control.
