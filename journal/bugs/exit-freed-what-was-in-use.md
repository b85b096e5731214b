# Python's exit freed locks, permits and items that were in use

## How it showed

Found by independent tests of the Python client. A program exited while a daemon thread worked under a permit and on a queue's item, and another had both 20 ms later.
Another died of an exception while its child worked under a lock, which moved 1 s into a job of 4 s.

## Cause

The exit closed the session unless it had a lock and `threading` listed another thread. It counted neither holds, nor children, nor threads of `_thread`.

## Fix

Permits and items count as locks do. A barrier's place does not, since it should go at once. Work may go on if any other thread has a frame, if there is a child,
or if a child has ended since the client was opened: `os.system("job &")` leaves only that trace.

Never freeing a lock at exit would be simpler, but the manual promises that a plain script's lock is free when it ends.
That [proved wrong](exit-freed-a-lock-before-the-flush.md), and the guessing has gone.

## Test

The tests in `test_exit.py` whose names have `left_to_the_lease`.

## Cost

A program that has run a child, and exits without releasing or closing, keeps its locks for a lease. Outside Linux every such exit does.
