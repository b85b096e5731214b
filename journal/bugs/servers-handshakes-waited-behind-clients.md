# Servers' handshakes waited behind clients'

## How it showed

Found by a longer run of [the fleet that hung up](fleet-hung-up-on-stalled-servers.md), after that fix. With stalls for 45 s, one run of two lost 2,904 of 8,000 sessions.
In the other, no master was elected until 4.7 s after the stalls, and the last client was back after 12 s.

## Cause

Links between servers are dialled again after a silence, and by then thousands of clients were dialling too. A server had a queue of its own
for only one step of its handshake. For the others it waited among the clients.

## Fix

A caller whose first bytes offer the servers' protocol takes every step in the servers' queues (`trust/pace.go`). In two runs of the same case no session was lost, and the last client was back after 3 and 5 s.

## Test

`TestAServerWaitsBehindNoClientAtAnyStep`.

## Cost

Anybody may offer that protocol, so strangers can keep one more scheduler busy, which is a quarter of the threads.
