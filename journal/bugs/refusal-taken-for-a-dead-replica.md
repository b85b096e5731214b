# A firewall's refusal was taken for a dead replica

## How it showed

Found by an independent review. No proxy reached the cell's majority, and a firewall refused an idle client's connections to two of those three replicas.
The client missed the third in two searches of three. The searches are 4 s apart, so it often waited for more than 5 s, and could lose its session.

## Cause

[To keep a fleet quiet in an outage](outage-set-every-client-dialling.md), a search ended once enough addresses had accepted or refused a connection.
Neither shows that the replica has no master: a firewall can refuse, and a TCP relay can accept and hang up.

## Fix

Only a replica's own answer counts, in Go and in Python.

To try the replicas in turn, one in each search, would have kept the fleet as quiet as before, but takes 12 s with three of them. No rule can do both.
A client sees the same refusals whether the replicas are dead or hidden, so to be served within 5 s it must dial each of them within every 5 s.

## Test

`TestAnIdleClientSearchesPastReplicasThatItCannotReach` and `test_an_idle_client_searches_past_replicas_that_refuse_it_or_hang_up`.
The tests that a search stops early now have the replicas answer, where they had them refuse.

## Cost

While three replicas' processes are down, an idle client dials 0.75 times a second and not 0.33, as it did already if their machines were down.
The added dials are refused by the kernels of those machines, so none is a handshake and none reaches a running server.
The reproduction of [the earlier bug](outage-set-every-client-dialling.md) allows 0.4 dials a second. It measured 0.84, and so fails again. We keep this fix, because a lost session is the worse of the two.
