# A tenant's import was refused, or stopped halfway

**Found by** an independent test of the operator's commands. A review found the quota of writes.

**How it showed.** A team could not copy within its own directory. Under a quota of writes each run got only a little further. A missing right or a full quota left half a tree.

**Cause.** The root's ACL was set even if it was the inherited one. A refusal for the rate was final. Rights and quotas were not part of the plan.

**Fix.** A node inherits its ACL where that is the right one. The first steps that need each list are rehearsed, in a transaction that is sure to fail. Quotas are added up first, and the rate is waited for.

**Test.** `TestATeamCopiesWithinItsDirectoryAndItsQuota`, and the tenant's half of `TestImportsOfRandomTreesOverOthers`.

**Cost.** A failed transaction for each list. A tenant still cannot import a directory that it may not write, with children, but is now told so first.
