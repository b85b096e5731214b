# Under Python 3.12 a client could not dial or resign while its program was exiting

## How it showed

Independent testing of the real programs, under Python 3.12.1. The main thread returned and a worker went on using the client. When its follower was killed the client never connected again,
and lost its lock while the cell was well (R28). And `Term.resign` in an `atexit` handler raised `RuntimeError` (R112), so the leader stayed published for a lease. 3.11.7 and 3.13.0 were sound.

## Cause

That release refuses to start a thread once the main one has returned. Each dial, look-up and change of an election has a thread of its own.

## Fix

All threads are started by `_threads.start`. Under 3.12 its first call starts twelve spare ones, and work for which no thread can be started goes to one of those.
Four are reserved for dials and look-ups, which may use the other eight too. If none is idle a dial is tried again later, and a call raises `LimitExceeded`.

To do the work on the caller's thread would need no spares. But a dial would then block the thread that renews the session, and a change could not outlive its caller's timeout, which elections rely on.

## A fix that failed

At first there were eight spares, for any work. In [independent testing](../runs/testing-gateway-and-python-fixes.md), eight resignations took them all while the client's follower was frozen.
Each kept its thread until the cell answered, which needed a dial, which needed a thread. So the client stayed in jeopardy while four replicas were well. Hence the reserve.

## Tests

`test_changes_that_wait_leave_a_thread_for_a_dial_and_its_look_up`,
`test_a_client_connects_again_when_no_thread_can_be_started`, `test_a_leader_resigns_when_no_thread_can_be_started` and `test_a_call_that_can_get_no_thread_raises_an_error_of_ours`.
They imitate the refusal, so that they run under any release.

## Cost

Under 3.12 a process that has used the client keeps twelve idle threads, so Python warns of a later `fork` even if the client has been closed.

## Still open

A process whose first `connect` comes when Python no longer starts threads has no spares, and gets `LimitExceeded`. The same program works under 3.11, so this breaks R105 and R118, and is among the README's known issues.
To start the spares on import has not been tried. Every program that imports the package and then forks would get Python's warning, and a late import would still fail.
`test_a_first_client_connects_when_no_thread_can_be_started` is expected to fail.
