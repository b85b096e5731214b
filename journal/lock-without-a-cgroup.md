# A job without a cgroup runs under its lock-delay

## The problem

Without a cgroup, `bastion lock` paused its job in jeopardy with SIGSTOP. Anybody can undo that, and the kernel does so itself when a stopped process group is orphaned.
The job then ran beside the next holder, for up to 50 ms or until the sentry acted. Two tests showed it, and were expected to fail. An ordinary user often has no cgroup.

## Options

| option | an outage of 30 s | a dead holder's lock moves after | |
|---|---|---|---|
| pause by signals | the job waits | 12 s | It can be continued. This is `b30bd03c`. |
| hold it with ptrace | the job waits | 12 s | [Tried earlier](bugs/job-outlives-holder-and-guardian.md): it shut out debuggers, and killed sound jobs. |
| require a cgroup | the job waits | 12 s | It refuses users who are served today. |
| kill at the end of the lease | the job is killed | 12 s | This is now `--lock-delay 0`. |
| run through the grace period | the job runs | 12 s | Unsafe: a cell that is well grants no grace period. The model's `FollowsGrace` fails. |
| **run through a lock-delay as long as the grace period** | the job runs | 57 s | Chosen. Nothing is left to be continued. |

With the default lease the job is killed 49.3 s after its last renewal was asked for, by arithmetic: nine tenths of lease and delay, less drift and a second.
A frozen job lasts the whole 57 s.

## Every way in which the lock could move sooner

| way | why it does not |
|---|---|
| expiry | The lock-delay is in the claim's record, and starts when the log ends the session. |
| `bastion evict` | It only stops renewals, and so ends in an expiry. |
| a failover, or a handover | The successor counts the delay again, or is told what is left of it. |
| a restore, from a backup that lacks the grant | The new cell waits for the longest lease and the longest lock-delay. |
| the node is deleted, or its ACL changes | A lock belongs to its name, and a grant is never taken away. |
| a release or a close | Only the holder sends one, after the job is dead. If a process cannot be killed, it sends none. |
| a grace period above the limit on lock-delays, or one that changes | The delay is chosen once, before the claim, and the same value goes to the cell and to the guardian. |
| a cgroup could be made before the wait, and not after it | The grant then has no delay, so the job is killed at the end of the lease. |
| a process leaves the cgroup | It cannot be frozen, so the job is killed at the end of the lease. |

[The model](../model/job.pml) is safe in all its 18,284 states. Seven controls fail, and an eighth run shows that a job does run past its session's end. It was written with the code, and found nothing new.

## Bystanders

The holder is a subreaper, so it also adopted the orphans of children from before its exec. It told them from the job's by a second mark and by the time of adoption, and `su` defeated both.
Now such a process runs its own command line again, and only passes on signals and the status. The first process of a container does so too.

- Both are in one process group, for job control. A signal to the group would come twice, so the holder heeds only those that its parent sends over a socket.
- It is done before the settings are read. In `--config <(...)` the child is the very pipe that the settings come from, and the fresh process would find it empty.
- To stop only the parent no longer stops renewals. The job then runs on under its lock, which is safe.

## What it costs

- Without a cgroup, a dead holder's lock moved 57.5 s after its death, and 11.6 s with `--lock-delay 0` (one run). A lock-delay that a user gives for requests in flight is now mostly spent running: a tenth of lease and delay, and a second, remain.
- A job with a process outside its cgroup is killed in jeopardy, where it was stopped.
- The fresh process's parent keeps 11 threads and 3.5 MB. On two busy cores, the median of 41 runs of `lock -- true` with a child went from 86 to 98 ms. With none it went from 94 to 83, so that is about the noise.
- The package did not shrink: 323 lines went, and 353 came, with the fresh process and the search of `PATH`.
- The main job runs none of this code.

## Not built

The sentry was nobody's parent because the kernel would have continued the stopped job. That reason has gone. As a subreaper above the guardian it would find a process that has dropped its mark, when holder and guardian are killed together.
But it would have to carry the job's arguments, environment and descriptors, and would start before the guardian and not beside it. That case [remains](../docs/guarantees.md#jobs-of-bastion-lock).
