# Independent testing of the clients and connectors, a third time

The commit was `847fe015`. Every server and client was an unchanged program in a process of its own, on one heavily loaded machine.
The Go client and its recipes, the fences, the Python client and its tooz driver, the gateway, `/v1/files`, DNS and a proxy's search for its cell were read first, with the commits `1c95d015`, `2713dba7` and `c242327b`. The likeliest faults were then tried.

## Finds

Each of the first eight was repeated, and passed with its trigger left out. None gave a lock two holders, or a stale read within one cell.

1. **A new proxy that is given a host name still joins a masterless stray's cell** (P13), and a confirmed write went there, in 3 runs of 3. `1c95d015` keeps one answer for each given string, so one server behind a name speaks for all of them. Given the same servers as four addresses, the proxy joined its own cell.
2. **A Python leader whose resignation gets no thread is told nothing, and keeps its lock and its published address** (R110, R47). Its block, or `Candidate.run`, swallows the `LimitExceeded`. Under 3.12.1 it takes only that over eight workers resign together after the main thread has returned. Under 3.11.7 and 3.13.0 it takes a limit on threads.
3. **Under Python 3.12.1, dials to frozen servers use up the threads that `c242327b` reserves** (R28). After the main thread had returned, with eight resignations waiting and the two given followers frozen, all of four clients expired, and all of eight, while three replicas served. Under 3.11.7 the same cost 2.4 s.
4. **A restarted proxy does not rejoin its cell though there is no stray** (P10, R29). It was given two members of five, as in the example of the page on proxies. One was dead, and the other cut off from its peers. It served nobody for the 30 s of each of two runs, where `a02c09d` took 0.2 s. This is a recorded cost of `1c95d015`, but the README's known issue speaks only of strays.
5. **A proxy that has joined no cell answers in the name of a stray** that comes first in `--cell` (R110, R56). A Python `Candidate` behind it gave up for good, as if another cell had taken its own cell's place. A waiting `put` exited 2 when the proxy joined the right cell.
6. **A holder that calls by JSON, and has moved to a younger gateway, is never taken to be back** (R39). After four leases of renewals there it died, and its lock moved after 36 s and not 3 s. The master compares stamps that each gateway counts from its own start.
7. **A Go client that was given two replicas by host name waits up to 6.4 s when both freeze** (R26). It knows each by its address too, and by reading it tries both spellings. Given addresses, it waited 3.9 s at most.
8. **tooz's `stop` does not return in an outage that has outlasted the session,** if the heart was started (R123). With a timeout of 2 s it was still running after 40 s.

Smaller things:

- The Python client ignores a new `revoked` while its key is missing or unusable, and went on reading through a revoked proxy (R117). The Go client left it.
- Go's `CreateIfAbsent` is three changes. Under a quota of two writes a second, `bastion lock` failed and had created its file (R23). Under a quota of one it could not lock a new name at all.
- `Term.resign` raises `OverflowError` for an infinite timeout, and `election.current` raises `UnicodeDecodeError` for an address that is not UTF-8 (R112).
- DNS sends a packet that `dig` cannot parse if a leader's host name has 254 or 255 characters, which no real host has.

## What held

- The load and checker of earlier testing ran three times, with 84 faults in all: kills and isolation of the master, pauses of a server or a majority, handovers, kills of the fenced server, and clients that were paused or cut off.
  They ran `election.Lead`, a `Durable` fence over HTTP and gRPC, the resolver, `config`, `cellfs`, `group.Watch`, and three releases of Python. There were 58 spells of leadership, 11,700 writes, 17,500 fenced requests and 1.5 million reads.
  No read was stale, no two led at once, no fenced requests of different holders overlapped, and every watcher ended at the latest state. That checker does not time the waits.
- `2713dba7` held in 72 combinations of headers, middleware and protocol, half of them overtaken. No overtaken response looked whole.
- A holder was frozen in each of six kinds of fenced gRPC stream, under both `Serve` and `ServeHTTP`. Its successor never waited, and the frozen stream always ended with `FailedPrecondition`.
- A candidate with only the right to write led and resigned. After an expiry tooz joined its groups again, also while one of them was forbidden.
- About 70 odd arguments to the Python client and the gateway cost no lock, and DNS answered for groups with a dozen odd addresses.

## Not covered, and leads

The random faults were in the clear, without ACLs, disk faults, narrow links or mixed releases. Python 3.12 was tried only as 3.12.1. DNS was not tried with groups of over 300.

- By reading, a load balancer's address misleads a new proxy as a host name does in the first find.
- By reading, Go's `Lead` and `Redial`, and `bastion dns`, meet the fifth find as Python's `Candidate` does.
- By reading, tooz's `stand_down_group_leader` forgets its term before a resignation that gets no thread, so it cannot be repeated. And after a restore, the `stop` of the eighth find never returns.
- By reading, a session that is short of memory for a new lane can have the deletion of its `leader` file refused. Go's `Resign` then never releases the lock, and cannot be repeated.
- By reading, a Python dial by name fails if its look-up gets no thread, even when an earlier answer is known.
- By reading, a `Close` that is repeated while a large session is ending in steps returns before all of its locks are free.
