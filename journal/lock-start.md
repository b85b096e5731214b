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

## What stands in the way

The move into the cgroup: the difference between the first two rows, 14 to 33 ms on a quiet host. `clone3` with `CLONE_INTO_CGROUP` should avoid that wait.
It was not built. Filters of system calls often refuse `clone3`, so the move would have to stay as a second way, in the code that decides whether a job can be frozen.
