# Independent testing of the fix for operators' commands, and of the stricter tests

The commit was `31b0e60`, and the fixes were tried at `e44e8c7`. All ran on three cores of a machine that was otherwise heavily loaded.

## What was found

Two cells of one name ran as real processes. One had only a replica with an empty disk, and an address in its `--members` had passed to the other.

1. **A command still acted on the other cell** if the empty replica was stopped while the command waited. `member remove` did so in 4 of 16 tries with SIGTERM,
   in 4 of 23 with SIGKILL, and in none of 20 with no stop. The client learned addresses from a server that had no id, and then dialled them with no id.
2. **For the same reason a new client wrote to the other cell, with no further fault:** 5 of 5 times in Go, in Python, and with the previous release. Without the shared address it was 0 of 5.
3. **`bastion vouch` timed out** (3 of 3) through one host name for all five replicas, if its first address had an empty disk. That was new in `f1e0b3e`.
   It worked with five addresses, with five names, without the empty disk, and with the previous release.

At `e44e8c7` none of these showed: the first in 0 of 50 tries, the second in 0 of 5 for each client, and the third in 0 of 4.

## Are the changed tests as strict as before?

This was judged by reading each change.

- `1a6066f`: yes. It only adds tests.
- `d6adc21`: yes, stricter. Twice as much is overwritten, a handover may be refused for only one reason, and second tries in DNS are bounded.
- `a740135`: yes, stricter. Fewer refusals are excused, and eight seeds are added.
- `86d2024`: yes, stricter. A run that used to be skipped is now repeated, and fails the fourth time. A stranded holder's loss is excused less often. The new allowance applies only to the new probes,
  though to their reads too, which need none. There are more kinds of trial, so a short run meets each less often.
- `8949dd2`: yes, stricter. Partitions last twice as long, probes and tests are added, and no limit is raised.
- `085ec44`: yes, in all that it asks of Bastion. It only lets the test try a mount again, and skip on a machine without `/sys/dev/block`.
- `e86bae5`: yes. Its one change to code drops a conversion.

## Can the new steps of CI fail by chance?

No failure was seen. `make power-test` passed 17 of 17 times, with 16 cuts in each and none skipped. Its mounts are private, and its images and addresses are new in each run.
Where mounting is not permitted it is skipped, and so passes.

`make torture-test` passed 3 of 3 times. Its seed does not fix its one trial: the three runs met `slow_disks`, `pause_proxy` and `wrong_mtu_master`. So CI may meet any kind.
Fourteen more trials, of `narrow_master` and four of the five new kinds, passed, and the longest wait was 2.1 s.

`make serving-test` is the likeliest to fail by chance. Its choices have no seed, and unlike torture it excuses no stall of the machine, either in a wait of 5 s or in a change of master with no fault.
Yet CI runs it beside three other jobs on the same disk. Its cell with no activity passed all 13 faults. The longest wait was 4.56 s, with three faults at once, while the three cores also ran other tests.
That episode, repeated 22 times, took 1.4 to 3.6 s. It would be safer to run this step alone.

## Not covered, and leads

- Four of the five cells of `make serving-test` were not run to their end, and the four jobs were never run side by side as in CI.
- The runbook was read, and not run. Nothing was tried in TLS, where a proxy that was started during an outage can no longer send an administrator on to the replicas.
- By reading, a command can still reach the other cell if the operator gives the address that has passed to it, even among four right ones. The documents allow that.
- By reading, the tests of small disks now fail on the two refusals that `654f6b1` added to a named handover ("does not answer", "did not win its election"). They passed 2 of 2 times.
- A command that never got past "has yet to join a cell" says that its change may have taken effect, though it sent none.
