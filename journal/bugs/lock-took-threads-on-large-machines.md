# `bastion lock` took more threads than it said on large machines

**Found by** [an independent test of the commands](lock-needed-dev-null.md). It was a known issue.

**How it showed.** The holder had 36 threads with `GOMAXPROCS=128`, and 52 with 192, so a limit on processes could crash it.

**Cause.** The first garbage collection takes a thread for every fourth processor, and began while packages were being initialized.

**Fix.** A package that is initialized early lowers `GOMAXPROCS` for `lock`, `elect` and the guardian. The holder then had 22 and 21.
[An earlier try](lock-kept-a-stop-from-its-job.md) was judged only with 512, where nothing helps. To turn the collector off instead failed with 192, since `runtime/debug` is initialized late.

**Still open.** With 224 or more the collection begins before that package, as before: `TestKnownIssueThreadsGrowWithTheProcessors`.

**Tests.** `TestLockCollectsNoGarbageOnAllOfALargeMachinesProcessors`, `TestOnlyACommandThatRunsAJobIsLimited`.

**Cost.** None.
