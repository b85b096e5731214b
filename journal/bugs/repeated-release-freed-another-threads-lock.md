# In tooz, a repeated release freed another thread's lock

## How it showed

Independent testing of the real programs found it, in 4 runs of 4. Threads A and B shared a lock object. A's `release` timed out in an outage of 2.5 s, and went on, so B was granted the lock.
A called `release` again, which released B's grant. Another process then got the lock while B was working. Any second release did the same, such as the end of a `with` block, and `is_still_owner` told A of B's grant.

## Cause

A thread with no grant of its own was given those of all threads, so that one thread could release what another had acquired. A's first call had already taken its own grant out of the table.

## Fix

Only a thread that has never acquired the object is given the grants of others. And each thread remembers a release that had no answer, and its next call repeats that one.

## Test

`test_a_release_that_is_repeated_after_a_timeout_is_for_the_same_grant` and `test_a_thread_that_released_a_lock_neither_owns_nor_releases_the_next_grant`. The first case no longer shows it.
`test_a_thread_that_lost_a_lock_neither_owns_nor_releases_the_grant_of_another` had required the bug in its last line. It now forbids it, and has a third thread release the grant.

## Cost

A pool whose threads take turns to acquire and release one long-lived object can now leave the lock held, since `release` returns false. Nothing tells that from a second release, and to hold a lock too long is the smaller harm.
A thread that only releases for others must repeat a release that timed out, or its next one is taken for that repeat.
