# A step of the wall clock pauses a job, and does not kill it

## The problem

An independent test stepped the wall clock of `bastion lock` by a minute while the cell was silent for 3 s. The job had no cgroup, and was killed, though its lease never ran out. `10c139ec` had kept it.
The kill was [put there on purpose](bugs/step-of-the-wall-clock-ended-no-lease.md): a machine that stood still for that minute and woke with no network sees exactly the same, and its job had run for 16 s beside its successor.

So until the cell answers, the job must neither run nor die.

## Options

| option | after a real stop | after a step that only mends the clock |
|---|---|---|
| Ignore steps (`10c139ec`) | It runs beside its successor. The model's `IgnoresSteps` fails. | Harmless |
| Kill (`1c4515cb`) | Right | A sound job is lost. `StepKills` fails. |
| Wait longer for the cell, and then kill | It runs for that much longer | It is lost in any longer outage |
| **SIGSTOP, and kill at the time that held before the step** | It stops when it would have been killed | It waits for the cell |

[SIGSTOP was given up](lock-without-a-cgroup.md) because anybody can undo it. Here the lock's ordinary safety does not rest on it: if no clock stopped, the unchanged time of the kill is enough.
For a real stop, the guardian kills a job that it finds running again, or cannot stop. Without that `IgnoresContinue` fails. A continued job runs until the guardian's next look, which is every 50 ms.

## Who pauses

The first sketch had the holder do it, since the holder sees the steps. But a step that comes while the session is safe already shortens the guardian's lease, and so killed a job 10 s early after a step of 10 s.
To keep the longer lease there, with the pause left to the holder, would have let the job run on if the holder was then frozen. So a lease carries both times, and the guardian acts on both. Its watchdog stays at the earlier until the job is paused.

Children are continued before their parents, so that a shell with job control sees no stop. A process that somebody else had stopped is left stopped.

[The model](../model/job.pml) gained a machine that stands still, and steps of both kinds. It is safe in all its 2.3 million states, and its three new controls fail.

Five jobs of each release were stepped by ten minutes as their cell froze. Those of `1c4515cb` last wrote 1.6 to 3.0 s after the step, and the paused ones 1.3 to 2.6 s after it.

## Cost

While a job is paused, its guardian walks it every 50 ms. If the guardian is stuck, the holder kills the job a second after the step, where it did so at once.
