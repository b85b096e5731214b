# A power cut within the grace period lost sessions and leaders

## How it showed

An independent test of release 0.8 at its limits found it (N61). Replicas and proxies in TLS lost power for 30 s, and the main job lost 27,567 sessions and 833 leaders.
On one machine, 16,000 idle clients of a proxy with one core lost 11,260 sessions, with a master back after 36 s.

## Cause

The new master kept every session for 57 s more, but clients gave up 57 s after their last renewal, while still waiting for handshakes. And the servers wasted their cores:
a refused handshake cost its client the ticket, a proxy with no master made handshakes only to refuse them, and answered handshakes were evicted after 2 s.

## Fix

A client [waits on](../waiting-on.md) while it has signs of life (L6). Tickets outlast a hang-up. A proxy that has not found its cell hangs up before any arithmetic. Answered handshakes keep their places. Dead servers are dialled less often.

## Tests

`model/extension.pml`; `TestSessionOutlastsTheCrowdAfterAPowerCut`; `TestSessionWaitsOnOnlyForSignsOfLifeInJeopardy`; the dialler's scenarios with `sign-of-life`, in Go and Python; Python's `WaitsOnTest`;
`TestAgentThatIsKeptWaitingTellsItsCallersToWaitOn`; `internal/net/trust/crowd_test.go`; `TestAnsweredStrangersKeepHalfOfThePlacesThoughTheyAreSlow`.

## Cost

- A client whose servers return, but do not renew it, learns of its expiry up to 57 s later. So does an evicted one after a failover: in the script `evict_failover` it now expires when the cell ends it, at 58.1 s and not 52.
- After 20 s of refusals a client may take 3 s to find the one server that has returned, where it took 1 s.
- Callers that stall after their hello has been answered can hold half of the strangers' places for 5 s, and not 2.
