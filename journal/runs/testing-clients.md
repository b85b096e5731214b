# Independent testing of the clients and connectors

This was done at commit `11bb407`, with the unchanged program and clients as separate processes on one heavily loaded machine.
The code of the Python client, the recipes, the gateway, `/v1/files`, DNS and the file commands was read first, and the likeliest faults were then tried.

## Under random faults

Four runs (seeds 1 to 4, ten and a half minutes in all) used five replicas and two proxies, in the clear. There were 32 kills, 32 SIGTERMs and 81 pauses of up to 5 s,
each of one or two servers, 44 handovers, and 32 attempts to reset a server's connections, whose effect was not confirmed.
The load came from three Python clients, two JSON sessions that repeated their tickets at random gateways, `Poll`, `/v1/files`, DNS, and `put`, `get` and `watch`.

A checker written for these runs judged 645,000 reads and watch events, 45,000 writes, 26,000 increments by ticket, 34,000 lock grants and 85,000 DNS answers.
It found no stale read, no lost or repeated write, no effect of a refused write, no overlapping holders, no watcher left behind and no lost session.
It did not time the waits, and it was not itself tested against forged records. A Python session was in jeopardy twice, and recovered.

These also held: calls of `Poll`, `Acquire` and `Watch` that waited for 140 s; tooz under eventlet, in TLS too; a Python client with 6,000 watches,
90,000 names and 3,000 threads; and the close of a session with 16,000 locks.

## What was found

Each was repeated, and passed with its trigger left out. None lost confirmed data or gave a lock two holders.

1. A Python commit of 40,000 small steps was never answered, and stopped every later write of its client, which kept its locks (R91).
2. An `Acquire` that ended with its session said that it had had no effect, though it had been granted and its lock-delay kept others out. Go and Python both did this (R23, R111).
3. DNS answered "no records" during a resignation, for a name that had a leader or members at every moment (R48).
4. Python's `observe` said nothing if it began in jeopardy, and `Candidate.run` failed if its empty directory was deleted. Both had been mended in Go (R105).
5. After an outage longer than the grace period, tooz's `leave_group` succeeded while the member stayed listed for 48 s. In the outage, calls took 5 s with a timeout of 3 s (R119, R123).
6. Python dialled a host name's addresses one at a time. With one machine of five gone `connect` took 6 s, and with two it failed (R26).
7. With members given by name and one silent name server, a follower's death cost its Go and Python clients just over 5 s (R26).
8. A `PUT` with `If-Match: *` on a file that others kept writing timed out in a well cell whose replicas were 1 ms apart (R30).
9. DNS said NXDOMAIN for a directory whose name had a dot, an `@`, a space or a letter outside ASCII.

## What was not covered

`fence`, `grpcfence`, `resolver`, `config`, `cellfs` and Go's `Lead` were only read, and nothing was found in them. The Go client's cache was exercised only through DNS,
the gateway and the command line. The random faults had no partitions, disk faults, TLS, ACLs or mixed releases. `Frames` over gRPC was not run.

## Leads, from reading only

- If a signal handler closes a Python client inside a lock's block, leaving the block raises nothing, although the lock was lost in it (R108).
- A tooz heartbeat that joins a group again can write old capabilities over a concurrent `update_capabilities`, or after one that timed out but took effect.
- In a forked tooz worker, `lock.sequencer` returns the parent's sequencer.
- `Candidate.stop` does not end a wait for the election's directory or for the address to be published, so in an outage `run` can take until the session expires.
- Where middleware hides the connection, a fenced response of 2 to 4 KiB with a `Content-Length`, written just before it is overtaken, may still be sent whole when the connection closes (R64).
- `bastion ls` of a very large, changing directory can exit 1, "a definite no", when a failover interrupts it.
