# A multiRead of thousands of nodes with their own ACLs timed out

**Found by** an independent test of [the fix for torn answers](zookeeper-answers-of-several-moments.md).

**How it showed.** 4,500 nodes that never changed each had their own ACL. Beside one unrelated writer, 21 and 24 of 30 multiReads ended in `OperationTimeout`. Under `10c139ec` none did.

**Cause.** Every call judged every ACL again. Past 2 MiB of them no call had the work to reach the end, so no answer was of one moment.

**Fix.** A read that is asked again names the version of the ACL that admitted it. If the same node still has that, only the cell's ACL is judged. All 30 were then answered.

**Test.** `TestAMultiReadOfNodesWithTheirOwnLongACLsIsAnsweredAsOfItsEnd`, which also closes one node and replaces another between the calls.

**Cost.** Two bytes for each read that is asked again.

**Refusals too.** At first ACLs that *refuse* the reader were still judged each time, so 2 MiB of those timed out. Now a refusal names the node and the version of its ACL, and the next call gives that back
(`TestAMultiReadThatMegabytesOfACLsRefuseIsAnsweredAsOfItsEnd`). It goes in the read's unused `data`, which an older master ignores, since a new field of an operation would change the log's schema.
