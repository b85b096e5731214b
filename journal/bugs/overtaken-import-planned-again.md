# An import that another had overtaken began again

**Found by** an independent test of [the fix for a late commit](late-commit-of-a-plain-import-revived-items.md).

**How it showed.** A paused proxy held an import's first items. A second run succeeded, and a consumer finished the queue. When the proxy went on, all five items came back, and both runs exited with 0.

**Cause.** The guard refused the late commit. But an import that meets a conflict before its first node plans afresh, and its note counts as no node.

**Fix.** A run that has made or found a note plans again only while that very note is there. Otherwise it fails with a conflict.

**Test.** `TestAnImportThatAnotherHasOvertakenDoesNotBeginAgain`, for a new run and a resumed one.

**Cost.** The overtaken run fails even if no item has been served.
