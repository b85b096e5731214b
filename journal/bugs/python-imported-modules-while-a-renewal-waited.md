# Python imported modules while a renewal waited

## How it showed

Found by running the reproduction of [an earlier bug](python-held-up-its-own-renewals.md) again. A client in TLS, with a lease of 3 s and 32 busy threads, still lost its session on idle cores.
That happened in one run of three, 4 s after the start. The other two went into jeopardy.

## Cause

A second after connecting, the thread that renews first checks that its server's certificate has not expired. `ssl.cert_time_to_seconds` then imported `calendar` and `_strptime`.
Each system call of an import gives up the GIL, and waits for it among the busy threads. A profile of that thread showed about 3 s of such waits in that step, in each of three runs.

## Fix

The client parses the date itself. To import those modules earlier would have left `strptime`'s mutex, which the application's threads may hold.

We first suspected the extra `recv` of TLS, and the system calls of a search for another server. The profile showed neither in any long step.

## Test

`test_the_thread_that_renews_imports_nothing`. With the fix, the three profiled runs had no jeopardy.

## Cost

None. Renewals still need the GIL, so about a hundred busy threads can still outlast a lease of 3 s.
