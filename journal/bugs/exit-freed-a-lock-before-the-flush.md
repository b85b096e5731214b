# Python's exit freed a lock under work that it could not see

## How it showed

Found by an independent test of the clients. Sixteen runs of a plain script, which wrote a buffered file under a lock, gave as few as 4 distinct ids.
The lock also moved under a C library's thread, and under a background job when SIGCHLD was ignored.

## Cause

The exit [guessed](exit-freed-what-was-in-use.md) whether work might go on. But Python flushes files after its last `atexit` handler, a native thread has no frame,
and the kernel keeps no account of children when SIGCHLD is ignored.

## Fix

A session that holds a lock, a permit or an item is always left to its lease, and gives up only its cache. Two more tests would have caught the thread and the job,
but none can tell what finalizers will do.

## Test

`test_a_lock_is_left_to_the_lease_since_files_are_flushed_later`. It replaces a test that required the lock to be free.

## Cost

A program that neither releases nor closes keeps its locks and ephemeral files for a lease after it exits, as one in Go does.
