# A Java client stopped in silence, or left things behind

**Found by** an independent test of the clients, on release 0.8.

**How it showed.** In six ways.

1. A moment without threads ended its renewals for good.
2. One refused session ended a member's attempts to join.
3. It took up a certificate of another authority, and lost its lock.
4. One `connect` in a failover opened three sessions.
5. Closed clients in TLS kept their threads and connections.
6. A second `shutdown`, after one that had timed out, returned with the lock still held.

**Cause.** Background tasks caught only some failures, and nobody read their results. The holder's own certificate was never verified. `Open` was repeated like a call that has a ticket. `HttpClient` cannot be closed. Nothing recorded whether the cell had confirmed a close.

**Fix.** Lasting threads start with the client, log any failure and go on, and other work waits for a thread. Members and `lead` outlast a refusal. A new certificate must pass as a server would judge it, and one that has expired is named as the cause.
`Open` is [repeated with care](../java-network.md#the-rules). `shutdown` closes each session whose end the cell has not confirmed, also one that the client had given up, and then stops the network.

**Cost.** Three or four threads for each client. `connect` fails at once with a certificate that does not pass under its own `ca.crt`, as Go's does.

**Test.** `TestJava/refusals`, the tests of `shutdown` in `TestJava/network`, `CellChecks.testCertificateThatCannotWorkIsNotTakenUp` and `RuleChecks.testLastingTaskOutlivesAnError`.
