# Under Python 3.12 a client could not dial or resign while its program was exiting

## How it showed

Independent testing of the real programs, under Python 3.12.1. The main thread returned and a worker went on using the client. When its follower was killed the client never connected again,
and lost its lock while the cell was well (R28). And `Term.resign` in an `atexit` handler raised `RuntimeError` (R112), so the leader stayed published for a lease. 3.11.7 and 3.13.0 were sound.

## Cause

That release refuses to start a thread once the main one has returned. Each dial, look-up and change of an election had a thread of its own.

## Fix

All threads are started by `_threads.start`. Under 3.12 its first call starts twelve spare ones, and work for which no thread can be started goes to one of those.
Four are reserved for dials and look-ups, which may use the other eight too. If none is idle a dial is tried again later, and a call raises `LimitExceeded`.

That was not enough for [resignations](python-leader-that-resigned-kept-the-lock.md) or for [dials](python-hung-dials-took-every-thread.md), and neither needs a thread any longer.
The spares remain for new clients, look-ups, an application's own dialer, `Candidate`'s waits and tooz's changes of membership.

## A fix that failed

At first there were eight spares, for any work. In [independent testing](../runs/testing-gateway-and-python-fixes.md), eight resignations took them all while the client's follower was frozen.
Each kept its thread until the cell answered, which needed a dial, which needed a thread. So the client stayed in jeopardy while four replicas were well. Hence the reserve.

## Tests

`test_calls_that_wait_leave_a_thread_for_a_dialer_and_a_look_up`,
`test_a_client_connects_again_when_no_thread_can_be_started`, `test_a_leader_resigns_when_no_thread_can_be_started` and `test_a_call_that_can_get_no_thread_raises_an_error_of_ours`.
They imitate the refusal, so that they run under any release.

## Cost

Under 3.12 a process that has used the client keeps twelve idle threads, so Python warns of a later `fork` even if the client has been closed.

## A first client that came too late

A process whose first `connect` came when Python no longer started threads had no spares, and got `LimitExceeded`, though the same program worked under 3.11 (R105, R118).

Now a spare that `threading` refuses is started with `PyThread_start_new_thread`, through `ctypes`, as a library in C would start it. That function is in Python's stable ABI.
The rule of 3.12 guards against a thread that first runs when the interpreter is already gone, so the caller waits until the spare runs. From then on it is like any other daemon thread.

Only the spares are started so. A dial is started by a daemon thread, for which the exit does not wait, so its thread could still come too late.
To start the spares on import would make every later `fork` warn, and a late import would still fail.

Under 3.12.1, 150 of 150 programs that first connected in an `atexit` handler, or after the main thread had returned, did their work and exited cleanly. Before, each of the three kinds failed.
`test_a_first_client_connects_when_no_thread_can_be_started` runs such a program. Under other releases it imitates the refusal.
Several workers may connect at once, so the others wait while the first starts the spares: `test_work_waits_for_the_spares_that_another_thread_is_starting`.

It needs CPython with `ctypes`, and otherwise `connect` still raises `LimitExceeded`. If the first `connect` is made by a daemon thread just as the interpreter ends, a spare could come too late and crash the exit. That has not been seen.
