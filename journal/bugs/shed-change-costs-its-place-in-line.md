# A shed change cost its principal its place in the line for large changes

## How it showed

Found by an independent test of the real programs. One principal committed 1 MB at a time through a proxy with a link of 5 Mbit/s. Another wrote 5 KB five times a second, with a timeout of 10 s.
After the link had been slow for 6 s, none of the second's 149 writes succeeded. This was the second starvation that [the window for large changes](flood-fills-a-narrow-link.md) had caused.

## Cause

A principal kept its place only as a side effect of a question about its oldest change. That was not asked if the change had expired, if its client had left, or if the principal was throttled or over its pace.
With a backlog, one change expired every 0.2 s, so the principal never stayed first until there was room.

## Fix

`largeWindow.findFirst` reads from the queue which principals have large changes, whatever their state, and `mustWait` has no effects.
A principal whose turn has not begun keeps its place, for a minute even with nothing queued. So does one whose only change is shed and sent again. One that cannot send is passed over, and holds up nobody.

A first attempt kept each place until 128 KiB had been sent from it. The random test showed that this starved others on a wide link: each change of a light writer paused every other flow, and the queue forgot whose turn it was.
So a turn also ends when its principal has no more queued.

Putting every large change through the line would be simpler. It was not built, because by reading those pauses would cost small calls their share on a link that never fills the window.

## Test

`TestNoBacklogOfLargeChangesIsPassedOverOrStuck` runs 200 seeds, with two to five principals, changes that expire, clients that leave, throttling, and a link whose rate varies.
It bounds what each principal sends ahead of another's backlog, and checks that the link is never idle beside one and that all drains in the end. 82 seeds fail without the fix, and 50 with the first attempt. With the fix 3,000 passed.

Until a principal has met a full window, the test counts only while both have something queued, because the queue keeps no account of an empty flow.
Counting across the waiting one's gaps too failed 8 of 2,000 seeds. In the five that were traced the line was empty, and all of its changes, with timeouts of 300 ms, were shed before its turn came.

That test caught 6 of 12 mutants of the line. `largeline_test.go` catches five more: a place that never expires, expires at once, or is kept by small changes; a turn of only one change; and a principal over its pace that stays first.
Neither notices a batch that goes on after the end of a turn.

With the real programs, 20 writes that began in the ten seconds with the slow spell were shed, and all 166 that were answered from then on succeeded.

## Cost

While the window is full or the line is not empty, each flush makes one more pass over the flows.
A change can still wait for two turns of each other principal. With a timeout of 4 s in the case above, about 4 in 10 of the second's writes are shed.
