# A Java leader stepped down where Go's did not

**Found by** an independent test of the clients, on release 0.8.

**How it showed.** It lost its lock when the name server failed, when the first address of a name died, when a firewall forgot its pooled connections, and when 800 threads met a stall of 4 s in TLS. It stepped down at a step of the wall clock.

**Cause.** `HttpClient` looked the name up for each request, dialled only its first address, and offered dead connections one at a time. Each late call dialled again, and renewals waited behind those handshakes. A jump of the clock ended the lease with no question asked.

**Fix.** The library has [its own connections](../java-network.md), and remembers each address of a name. After a jump, a question about the lease waits up to a second for a renewal, as in Go.
As in Go, a session in jeopardy also waits on while it has signs of life (L6).

**Cost.** `isHeld` can block for a second after a jump.

**Test.** `TestJava/network`, `RefusalChecks.testRepeatsShareOneBudget`, `testSessionWaitsOnOnlyForAServerThatIsOverloaded` and `RuleChecks.testJumpOfTheWallClockWaitsASecondForTheCell`.
