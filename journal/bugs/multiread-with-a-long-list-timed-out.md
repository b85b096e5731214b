# A multiRead with a long listing timed out beside one writer

**Found by** an independent test of [the fix for torn answers](zookeeper-answers-of-several-moments.md), which caused it. It was never released.

**How it showed.** About half of the `multiRead`s of a node and then of over 1 MiB of its children got `OperationTimeout`.

**Cause.** Only a listing's earlier pages were amended. A whole one that had changed was read afresh, in several calls, so the other results were stale again.

**Fix.** A whole listing is amended too.

**Test.** `TestAMultiReadThatEndsInALongListIsAnsweredThoughThatKeepsChanging`.

**Cost.** None.
