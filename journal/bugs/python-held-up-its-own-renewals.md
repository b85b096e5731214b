# Python held up its own renewals

## How it showed

Independent tests of the Python client lost sessions, and so locks, in a sound cell.

## Causes and fixes

One thread renews the session, and it did other work first. Each system call also gave up the GIL, which a busy program was slow to return.

| the program | what the renewal waited for | now |
|---|---|---|
| had 5,000 tasks in `guard.sleep`, and a busy event loop | a system call to wake each task | Each loop is woken once, after the step has sent. |
| gathered 100,000 reads | all that had been posted, and a system call for each random number | A step takes 1,000, and the generator is seeded once. |
| used TLS beside 32 busy threads | the reading of four files each second | Another thread reads them. |
| dropped a generator that held a lock | itself: the collector ran the release on that thread | A call on a driver's thread goes on, and raises at once. |
| had a log handler that blocked | the handler | Another thread calls handlers. |

Bounding the step did not save the gather. Each waiting read had dozens of objects and a timer, and a full collection held the GIL for 3.2 s.
One timer for each loop was not enough either. Now all but 1,024 of a loop's reads wait before those objects are made.

Turning the collector off during steps would also keep out finalizers that block in other ways. But it is off for all threads or none, and the application may be switching it too.

## Test

In `test_driver.py`, the six tests from `test_a_finalizer_on_the_drivers_thread_waits_for_nothing_and_its_changes_go_on`. Also `test_the_thread_that_renews_reads_no_file`.

## Cost

A client in TLS has a second thread, and a new connection may use credentials that were read up to a second before. Renewals still need the GIL, so 128 busy threads can still outlast a lease of 3 s.

We tried `sys.setswitchinterval`, with a lease of 3 s and runs of 12 s on three shared cores. It only moves the limit, and slows the whole program, so the library leaves it alone.

| busy threads | interval | runs that stayed safe | the program's work, in thousands of loops |
|---|---|---|---|
| 128 | 5 ms, the default | 0 of 2 | 459, 489 |
| 128 | 0.5 ms | 2 of 2 | 210, 291 |
| 512 | 0.5 ms | 0 of 1 | 40 |
| 512 | 0.1 ms | 0 of 1 | 28 |
