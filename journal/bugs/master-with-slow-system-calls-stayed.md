# A master whose system calls were slow took hardly any calls, and stayed

## How it showed

Found by the recorded check. With `strace -f` on the master, on cores that were nearly full, calls waited for 5 to 10 s and it never resigned.

The full cores were a part of the fault, since they made each traced system call slower. With cores to spare the longest wait was 0.3 s.
Beside three busy loops on two cores it was 7.3 s. When `strace` delayed only `clock_gettime`, by 0.4 ms, it was 10 s.

A CPU quota does not do this. With 5% or 10% of a core, in periods of 10 to 100 ms, the master was replaced in each of five trials, and no call that was timed took a second.

## Cause

A trace showed 30 batches waiting in each of the loop's queues for calls and reads, which is all that the proxies may send, and 3 to 17 passes a second.
Commits were prompt, and the followers saw little wrong with the master's pings.

1. Reading the clock is a system call. A turn at a queue lasts 0.5 ms, and the loop read the clock twice before it took the first batch.
   Once a reading took that long, the turn was over before it began. A pass then took at most the one batch that had woken it.
   Each urgent input cost another reading, so the passes grew longer as those piled up.
2. A pong is sent without the loop, and with few system calls. It showed hardly any of this.

## Fix

Inputs that are already waiting share one reading of the clock. It is made after they arrived, which is all that leases require, and is made again after 0.5 ms of work.
A turn takes at least one input, and is timed by Go's own clock, which needs no system call. The 7.3 s above became 1.1 s, and the 10 s became 0.6 s.

That alone was not enough. With 6 to 10 ms for each reading, a pass took up to 0.2 s, just short of an election, and a read still waited for 8.8 s.
So a replica now times its readings ten times a second, and holds back each pong by 16 times the quickest of four, which is about what a pass spends on them.
The followers then complain as they do of any slow master, and that one resigned in about a second.

We did not make a master resign for how long its calls wait, or for how long its passes take. A flood lengthens both. It cannot make four readings in a row slow,
and the followers still compare the master with the others, so a cell that is slow all over keeps it.

## Test

`TestOnePassTakesAllThatWaitsThoughTheClockIsSlowToRead`, `TestSlowInputsStillEndATurn` and `TestMasterWhoseSystemCallsAreSlowIsReplaced`.
`TestInputIsToldATimeAfterItsArrivalAndAtMostATurnAgo` and `TestPongsAreDelayedOnlyWhileEveryReadingOfTheClockIsSlow` keep the fix from doing harm.

## Cost

None was seen on a sound machine, whose pongs are not delayed. Where a system call takes over 60 µs, the round trips that a replica's peers report include the delay.
A master that is being traced may hand over sooner than it did.

With all five replicas traced, or with 1 ms added to every reading in all five, the cell kept its master for both of two spells of 25 s.
One client still waited for 4.3 s after a master with readings of 6 ms had resigned. We think that it was using that replica's own proxy, but did not trace it.
