# A closed guard kept its directory

**Found by** an independent check of a record against the promises.

**How it showed.** In a program that started commands, `fence.Durable` failed just after `Close` in 107 of 2,000 tries, saying that another guard used the directory.

**Cause.** `Close` only closed the descriptor that had the flock. A child has a copy of it between its fork and its exec, which keeps the lock.

**Fix.** It unlocks first. The other users of flock start no children, or hold their locks until they exit.

**Test.** `TestCloseFreesTheDirectoryThoughAChildHasItsDescriptor`.

**Cost.** None.
