# Attempts to break the last fixes

This is independent testing of commit 20be25a. Trials ran the unchanged programs as separate processes, on four cores of a busy machine.

## What was found
1. **A marked orphan that keeps forking is not stopped.** A job with no cgroup left a chain of short processes in another's PID namespace, beside 3,000 idle ones.
   With the holder frozen, the chain wrote beside the next holder in 2 trials of 3, and in 5 of 5 as a Go test. With a cgroup, or without `nsenter`, it did not.
   `d0d579a` mended the search that ends a job, but not the one that stops it.
2. **A stray replica at a given address can keep a new proxy from its cell,** if the other given replica is cut off from its peers: 2 of 2. This is new in `546ca9a`.
   The proxy holds the addresses that the first server named to the id that the last one told.
3. **A moved directory is still stranded if the one that takes its path is empty (2 of 2), or is rolled back to a copy made at that path (3 of 3).** The cell then has no master, and asks for a vouch. No wrong answer was given.
4. **The new test of a silent master claims too much.** It says that the proxy sends nobody away, but looks only at one instant. A second later the proxy's pongs do say that it is cut off.

## What held
- Three replicas were killed 12 times, given their paths in a random order, and started nearly at once. One was rolled back every second time. No write was lost.
- In four arrangements a rolled-back disk and a stale one were started after an exchange of paths, with the only other fresh disk down. They never served the old value.
- The forking orphan did not outlive SIGKILL or SIGINT to the holder, in 9 trials. A slower chain, beside 1,000 idle processes, was stopped in 3 of 3.
- Another user's copy of the mark, on a process that kept starting threads, kept the lock for 0.22 s at most, in 6 trials.
- Clients that were given one name for three proxies left one that was cut off. The longest wait was 0.27 s for 18 Go clients, and 0.2 s for 8 in Python.
- With a name whose servers were all down and a name for revoked ones, Go and Python reported an outage.

## The tests that were changed
- By reading, those of `d856aa3`, `d0d579a`, `1ba3bfb` and `6acaa6c` are as strict as before. They gained cases or helpers, or a fixed order of events, and kept their checks and limits. The other commits only added tests.
- The new relay test catches a proxy that gives up too early. It does not catch one that sends its clients away unasked, though another test does.

## Not covered, and leads
- `7b11e79`, `e2bd60f`, `46f5ca9` and the sentry's search under `hidepid` were only read. There was no run under load with a checker of histories.
- By reading, one failed read of the mark, or a mark from an earlier boot, also leaves the witness at the new path in place, and so strands its owner.
- By reading, the guardian's own killing and signalling of a job use the same search as in the first find. Only its stopping was seen to fail.
- Another user's orphan is sent SIGKILL, but the lock is released without waiting for its death.
