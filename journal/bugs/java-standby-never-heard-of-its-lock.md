# A Java standby never heard of its lock

**Found by** an independent test of the clients, on release 0.8.

**How it showed.** A standby whose server hung, or whose server's machine was reset, was granted the lock and went on renewing. The election had no leader for good, and watches were silent too.

**Cause.** A call that waited sent nothing and had no limit on silence. It moved only when renewals did, and those might be at another server, or on a new connection.

**Fix.** Calls share a connection that is [pinged](../java-network.md), and one that waits keeps to the server that renews.

**Cost.** A ping a second from a client that has a call waiting.

**Test.** `NetworkChecks.testForgottenConnections` and its twin for HTTP/1.1, in `TestJava/network`.
