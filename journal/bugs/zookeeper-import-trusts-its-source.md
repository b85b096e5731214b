# An import copied a stale follower, and outlasted its timeout

**Found by** an independent test of the operator's commands.

**How it showed.** From a lagging follower it copied an old tree and exited 0. With the source paused it ran for over a minute with `--timeout 3s`.

**Cause.** It never called `sync`, and only the connecting had a deadline.

**Fix.** It syncs before it reads and before it looks for changes. Each node has the timeout, the first error ends the reading, and a lost source gives exit status 3.

**Test.** `TestAReadingBeginsWithASyncAndEndsAtItsTimeout`.

**Cost.** Two round trips.
