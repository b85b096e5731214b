# A file that a salvage left out lost its ACL

**Found by** reading the code, in an independent test of the operator's tools.

**How it showed.** A file that only administrators could read or write lay in a directory that was open to all. Its contents were damaged, and it was left out of a salvage.
When they were put back in the restored cell, the file was open to all. Until then anybody could have taken its name.

**Cause.** The salvage deleted the node, though only its contents were lost.

**Fix.** A file whose ACL, or ZooKeeper's ACL, differs from its parent's stays with no data, at a new generation. The report names it, as before.

**Test.** `TestFileThatIsLeftOutKeepsAnACLOfItsOwn`.

**Cost.** Until it is written again, readers find such a file empty, where they found it absent.
