# Python: who holds a tooz lock, how credentials are read, and how a client ends

None of this code runs in the main job.

## The tooz lock object is the holder

Tooz's `release` does not say which grant it means. At `b30bd03c` a lock object kept several grants, each in one of four stages, and guessed by the caller's thread. Four tests showed wrong guesses.
Two things made the doubt: a release that timed out and might be repeated, and a lost grant beside its successor.

Now a release never fails, and a lost grant keeps its place until it is released. So there is at most one grant. The cost is that a program must release a lost lock before it acquires it again.

- **`release` still waits for the cell,** up to the timeout. To return at once would let another coordinator's `acquire(blocking=False)` find the lock busy just after it.
- **Each shared `acquire` queues in the cell,** and its grant is then given back. To count locally would let overlapping readers starve a writer. To keep them all would let one thread's release make another's sequencer stale.
- **A `with` block is known by its thread,** since `__exit__` has no argument that names it. It covers a lock that its thread releases and takes again, or recovery from a loss would leave the lock held. It does not cover one that another thread takes.
- A first version did not go through `acquire` in `__enter__`. Tooz's own `test_get_lock_context_fails` replaces that method, and hung.

## Names and options in tooz

A member with a `str` id never found itself among the bytes that came back, so the partitioner gave it nothing. To refuse a `str` would break services that only lock. To turn the id into bytes would mend the partitioner, and not `get_leader() == my_id`.
So names come back in the type of the coordinator's id.

Percent-encoding made 29 Japanese letters too long for a level of a path. A new encoding for all names would give old and new drivers different locks. So only a name that did not fit gets the shorter one.

## Credentials

Python split `revoked` at a byte of Å. One file of 23 cases now tests both clients. Reading the two side by side found more:

- Go took lines that end in a carriage return for one comment, and so revoked nothing. It also skipped an authority after a byte order mark.
- Python took `0x` and underscores, and both took a minus sign, which revoked nothing.
- In both, one unreadable line hid all the others from a running client.
- Python took up a certificate of its own that was revoked, expired or of another authority. It now checks that by a handshake in memory. To load a directory took 7.8 ms on busy cores, against 1.7.

## The end of a client

The driver's pair of sockets was left to a finalizer, since any thread might still send on it. Now the last sender closes it.

A script that exited without `close` held up the next write for a cache lease, 2.3 s. That write now takes 13 to 17 ms, and 14 to 18 ms after a `close`.

| option | |
|---|---|
| an ordinary `atexit` handler | It runs before those that were registered earlier, which may use the client or rely on its locks. Tooz loads the package late. |
| close in every case | It would free a lock while a daemon thread works under it, and skip a lock-delay. |
| **close after the last handler, but give up only the cache if a lock may be needed** | Chosen. |

"After the last handler" is when CPython drops its references to the handlers. That is a destructor, but not the collector's, and if it does not run the lease ends the session as before. An exit in an outage waits a second.
