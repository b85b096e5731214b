# A client whose clock had stopped trusted its leases after the time was put right

**Found by** [a check of the arguments that no fix is possible](../runs/check-of-what-cannot-be-fixed.md).

**How it showed.** By reading. A paused virtual machine loses that time on every clock, and then has its wall clock stepped forward. The client saw the step, and went on holding its locks and serving its cache.

**Cause.** A step counted only if the kernel reported a suspension.

**Fix.** In Go and Python, a client takes each forward step of over 0.1 s off both leases, and off those that earlier KeepAlives may yet bring. It sends a KeepAlive at once.
It also distrusts its cache, since a new master may have renewed it after the stop with no lapse to be seen (C6). The grace period is left whole, so no step ends a session. Servers ignore steps, as before.
The rule only shortens what a client believes, so it has no model of its own.

If the step uses up the session lease, there were three choices:

| choice | after a real stop | after a step that only mends the wall clock |
|---|---|---|
| Jeopardy at once | Right | Every leader on the machine steps down |
| Stay safe for a second, while the cell is asked | `Lock.Err` is wrong meanwhile | Harmless |
| **That, but whoever asks waits for the answer** | Only a Go lock's context, or a job, runs on for about a second | A wait of one round trip |

An independent test then paused `bastion lock` with its clocks, and woke it with no network. A job without a cgroup ran for 16 s beside its successor, since it runs through jeopardy until a time that was fixed beforehand.
In jeopardy, steps now come off that time too, and in that test it ran for 1.6 s. So such a job is killed if a large step meets an outage, though the step may only have mended the wall clock. ([It is now paused.](../job-after-a-step.md))
That killed 4 and 5 of 30 jobs when a step came just as one replica hung, since an idle session takes over a second to leave its server. A session that awaits confirmation now searches after 0.3 s, as if a call were waiting. One more run then killed none.

**Test.** `TestSessionSearchesAtOnceIfItsServerIsSilentAfterAStepOfTheWallClock`, `TestStepOfTheWallClockEndsAJobOnlyInJeopardy`, `TestClientTrustsNoLeaseThatAStepOfTheWallClockHasPassed`, `TestStepOfTheWallClockCostsNoJeopardyIfTheCellAnswers`, `TestRenewalFromBeforeAStepOfTheWallClockConfirmsNothing`, `TestOnlyForwardStepsOfTheWallClockAreCounted`, and their twins in Python.
These give the client a clock of their own. No real machine's clock was stepped.

**Cost.** A revalidation of the cache at each step. Jeopardy, if a step of about a lease or more comes while the cell takes over a second to answer. Two more readings of a clock in each of Python's cache hits.

**Not closed.** The time between the stop and the step.
