# A fence in Java and a guard in Go shared a directory

**Found by** an independent test of the clients, on release 0.8.

**How it showed.** Both opened one new directory. Java admitted a former holder, and overwrote Go's marks with lower ones.

**Cause.** Go takes `flock` on the directory, and Java a POSIX lock on the file `lock`. Those do not conflict. Each refuses the other's marks, but Java wrote none until its first request.

**Fix.** Java writes marks as it opens, with a sequencer of number 0, which 0.8 can read too. That keeps out a guard of any release.
Go takes Java's lock as well if it finds no marks, which settles two that start together, and keeps it from a Java fence of 0.8. Python has no fence.

**Cost.** Two syncs when a Java fence first opens, and an empty file in a new guard's directory.

**Test.** `TestJava/fence`.
