# The start of `bastion lock`

## The problem

`bastion lock PATH -- true` took 3.8 times as long as `etcdctl lock` ([calls](calls.md)), and held the lock for half of that. The mark is 1.5.
The least that it could take is what `bastion put` takes, and one more write: a start of the program, a session, and two changes.

A trace showed where the rest goes.

- The guardian and the launcher start one after the other, and each took as long as the program does to reach `main`: 12 to 14 ms, of which 2 are the Go runtime's.
- The holder starts 16 threads and the guardian 12, one waking after another, while the lock is held.
- To move the launcher into the job's cgroup waits for a grace period of the kernel's RCU.

## What was changed

1. The guard no longer imports the client, and runs the guardian and the launcher from its `init`, as it already did the sentry. That comes after about 7 ms.
   Go initializes the first package by name whose imports are ready, and `os/exec` needs `path/filepath`, which sorts after protobuf. Without `os/exec` it would be about 4 ms; we kept the library.
2. The holder reserves its threads while it dials, and the guardian while the launcher starts.

Medians of 50 calls in ms, three runs of each alternately, on a quiet virtual machine with 32 cores of an AMD EPYC. The program was built without cgo, as it is shipped. etcd was one member of 3.4.23, and Bastion five replicas.

| | `4cb00e58` | with both |
|---|---|---|
| with a cgroup | 86, 88, 89 | 117, 55, 74 |
| with `BASTION_CGROUP=off` | 57, 55, 57 | 44, 42, 42 |
| `bastion put` | 22, 21, 21 | 22, 19, 21 |
| `etcdctl lock` | 41, 39, 40 | 40, 38, 41 |

The host withheld 17 s of CPU from the run that took 117, and under 1 s from each of the others. So the ratio is now 1.05 without a cgroup, and **1.8 with one, which misses the mark.**
The two changes were timed singly only on a busy machine. There the first alone gave 59 against 71 ms in one run, and the second's gain was within the noise.

## The move into the cgroup

That is the difference between the first two rows, 14 to 33 ms on a quiet host. **The design that lost,** `2dd5a0c7`, had the guardian start the launcher in the cgroup, by `clone3` with `CLONE_INTO_CGROUP`.
Filters of system calls often refuse that, so the move stayed as a second way. As we recall, some kernels also kill such a child at once if its parent's cgroup has ever been killed, so it had to detect that too.
It passed the tests of the guard and the command, and was reverted: that is much mechanism in the code that decides whether a job can be frozen.

**Nor could we show a gain.** On the machine that we then had, with Linux 7.3, a move took 0.2 ms. We do not know whether that is the kernel, or others' moves that kept its lock ready.
These are medians of 25 calls in ms, three times in turn, on three busy cores, with one member of etcd.

| | |
|---|---|
| `fc794137` | 47, 48, 49 |
| `2dd5a0c7` | 46, 47, 57 |
| that, with `BASTION_CGROUP=off` | 49, 44, 70 |
| `bastion put` | 19, 19, 33 |
| `etcdctl lock`, 3.4.16; 3.4.23 | 20, 23, 35; 22, 24, 37 |

**So there the ratio is 2, and the mark is missed.** `etcdctl` was much quicker than in the first table, and we were not.

## What stands in the way

Besides that move, by a trace, the holder, the guardian and the launcher start one after another, and each takes 10 to 14 ms on those cores to reach its own code. All else is about what `bastion put` takes.

| not built | by arithmetic | why not |
|---|---|---|
| The holder starts the guardian before its own packages are initialized, and sends the sequencer later | about 28 ms, or 1.3 | Everybody who waits for a lock would keep four more processes, or must end them and start again. |
| The guard does without `os/exec`, and so is initialized after 3 ms and not 5.5 | 5 ms less | It would still miss the mark. |
