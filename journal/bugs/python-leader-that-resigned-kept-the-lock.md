# A Python leader that had resigned kept the lock

## How it showed

Independent testing of the real programs. A leader left its `with` block, or `Candidate.run` returned, with no error. But the lock stayed held and the address published for as long as the client lived, so nobody led (R110).
It took a process at its limit of threads, or more than eight resignations at once under Python 3.12 after the main thread had returned.

The same testing found that `Term.resign(timeout=float("inf"))` raised `OverflowError` (R112).

## Cause

Each change of a term ran on a thread of its own, so that it could outlive its caller's timeout. If no thread could be had, `resign` raised `LimitExceeded` with nothing begun.
The end of a block ignores an error from `resign`, because after any other the resignation goes on or the session has ended. The timeout went to `Future.result`, which has a limit.

## Fix

A term's changes need no thread. They wait in a queue that belongs to the thread that runs the session, which begins each when the one before has been answered. The caller waits as it does for any other call.

## Fixes that failed

[Spare threads](python-3-12-could-not-dial-or-resign-at-exit.md) only raised the number of resignations that it took, and only under 3.12.

## Test

`test_a_leader_resigns_when_no_thread_can_be_started`, which now has no spare either, and checks the order of the write, the deletion and the release. `test_a_resignation_takes_any_timeout`.

## Cost

None.
