# ^Z and a quick `fg` left a child of a job stopped under its lock

**Found by** an independent test of the command line, as a lead. It was then repeated on the real programs.

**How it showed.** A redirected job's child took 0.6 s to handle SIGTSTP, and then stopped itself. `fg` came after 0.3 s. The child stayed stopped, and the lock was held for ever.

**Cause.** [The guardian passes ^Z on](lock-kept-a-stop-from-its-job.md) to the whole process group, but continued only the command again if that stopped late. It is not told when a grandchild stops.

**Fix.** When it continues the job, it notes which of the group's processes have not stopped. It looks at those every 50 ms, and continues the group at the first stop of each.

**Test.** `TestChildThatStopsAfterFgIsContinued`.

**Cost.** One read of `/proc` in each 50 ms, for each process that ran on through a ^Z. If somebody later stops such a process on purpose, it is continued once, as the command already was.
A process that a handler starts after `fg`, and that stops only itself, is not seen.
