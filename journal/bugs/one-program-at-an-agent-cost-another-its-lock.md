# One program's writes or waits at an agent cost another its lock

**Found by** independent tests of the agent, on release 0.8. None took a fault.

| how it showed | cause | fix |
|---|---|---|
| After 28,200 writes in a minute the machine had no port left toward the server, and a leader lost its session. | Each call with a session made a connection, which then stayed in `TIME_WAIT`. | The agent keeps a session's connections for 5 s, and uses them again (`gateway/lines.go`). |
| With 1,024 descriptors, 500 waiting claims kept out every renewal, and nothing was logged. | Connections ran out before the gateway's counts, which tell calls apart. | Half of the descriptors are for callers, and the last eighth of those only for renewals, releases and probes. The counts of calls follow the limit. A refusal gives a time to retry, and is logged. |
| While 2,048 watches waited, a free lock could not be tried. | Every `Acquire` was counted with the calls that wait. | It is counted so only once its message says that it waits. |

A later test found that idle connections counted as use: 336 made an agent with 1,024 descriptors refuse every call, and 5,461 filled its memory for connections, so that a renewal's was reset.
While either pool is three quarters full, the agent now closes the connections that have been idle longest (`TestIdleConnectionsGiveWayOldestFirst`). Those that have yet to bring a request count too, as a third test showed that they must.

**One connection for each session was rejected.** An `Acquire` is two requests with one number, and a caller may repeat a ticket while its first call is under way. A late second reply could then be taken for another request's.
So a line carries one exchange at a time, is kept only if that was answered, and never carries a number that it has had to repeat.

A kept connection can be dead while the agent's own is well, as when a firewall forgets it. So one that is silent for 0.75 s, or longer on a slow link, is closed with its session's others, and the question is asked on a new one.

**Cost.** An agent with 1,024 descriptors now takes 240 calls that wait, where it took about 450 before it failed. With systemd's usual limit nothing changes.

**Tests.** `TestCallsOfASessionShareConnectionsAndKeepTheirOwnAnswers`, `TestRenewalOutlivesKeptConnectionsThatAFirewallHasForgotten`, `TestLastConnectionsAreKeptForRenewals`, `TestOnlyAnAcquireThatWaitsIsCountedWithTheWatches`.
