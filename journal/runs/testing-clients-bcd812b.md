# Independent testing of the clients and connectors, a fourth time

The commit was `bcd812be`, whose last two changes (`dd39e5dd` and `bcd812be`) had not been tested independently. Every server and client was an unchanged program, in processes on one busy machine.
The Go client and its recipes, the fences, the Python client and its tooz driver, the gateway, `/v1/files`, DNS and parts of the proxy were read first.

## Finds

Each was repeated, and passed with its trigger left out.

1. **A tooz thread that calls `release` a second time frees another thread's lock** (R122). Two threads shared a lock object. The first one's release timed out in an outage of 2.5 s, went on, and let the second in.
   The first then repeated its release, which freed the second's grant, and another process took the lock while the second was at work, in 4 runs of 4. An explicit release inside a `with` block does the same with no fault.
   The driver forgets a grant before its release is confirmed, and gives a thread that has none the grants of all threads.
2. **Since `dd39e5dd`, a lone slow server is passed over though no other wants its turn** (P10). A pinned Go client had one address, whose greetings took 1.6 to 2.2 s, and its connection was reset once.
   Between 7 and 13 holders of 20 lost their locks, and every `get` failed at the default timeout. Side by side on quiet cores, `16ee5df9` and `847fe015` lost none and failed none.
   A trial patch that passes a server over only if another has asked for the patient handshake cured it.
3. **A far Go client in TLS throws away four handshakes at every reconnection, with nothing hung** (P10). It takes a round trip of over 0.5 s, and `847fe015` waits as long.
   The restart of one proxy cost 6 s at a round trip of 0.6 s, and up to 13 s at 1 s. One reset cost all of 8 holders their locks at 0.6 s with a lease of 6 s, and at 1.3 s with the default lease. The Python client lost no session.
   A handshake's time starts again at 1 s after each success, and does not grow sooner for a server that has been heard. The round trips were made by relays, which do not delay TCP's own handshake.

## What held

- A new load and checker ran five times, for about 18 minutes and 150 faults in all, on three replicas and three proxies in TLS. Rights to read were revoked and restored throughout, by list and by ACL.
  The faults were kills, pauses and isolation of the master or a proxy, drains, handovers, pauses of a majority, lost packets, reset connections and frozen clients. Two runs used host names for several servers each, and two mixed in proxies of `847fe015`.
  The callers were Go (`config`, `cellfs`, `group`, `election`), Python 3.10 and 3.13, Python and tooz under eventlet, JSON, `/v1/files` and DNS. Many calls had timeouts short enough to cancel them, and some caches were tiny.
  There were about 9,600 commits, 900,000 reads, 28,000 grants and 24,000 terms. No read was stale or got past a revocation, no listing was torn, no refused write took effect, no lock had two holders or kept a withdrawn claim, and every watcher reached the latest state.
  Sessions were lost only after their clients had been frozen. The checker does not time calls, other than dials. It did catch a copy of the Python client that ignored invalidations.
- In three of those runs a Go program dialled without a pause under the race detector, which reported nothing.
- For `bcd812be`, about 76,000 new connections sent up to 400 requests straight after their greeting, and all got every reply.
  In TLS a caller that sent 34 KB before its welcome was sometimes cut off, as at `16ee5df9`. That is over the limit for strangers.
- For `dd39e5dd`, a start by name with two hung replicas and greetings of 3 s took 19 s, where it had taken 32.
- `Close` of a Python session with 16,000 locks returned only when they were free, even if its proxy or the master was killed meanwhile.
- A Python client with 6,500 watches and a lease of 3 s missed no change through an outage and a failover.
- `Acquire`, `Poll` and `Watch` at a gateway waited for 200 s, through a failover, and were answered.
- DNS answered for groups of up to 9,000. Even over TCP an answer is truncated, and says so, past about 4,000 addresses or 1,600 SRV records.

## Not covered, and leads

The fences and the resolver were only read. There were no disk faults, narrow links or restores, no storm of reconnections, and no calls by gRPC proper.

- At `16ee5df9`, three commands whose `Dial` took about 11.7 s failed with `ErrJeopardy`. By reading, `Dial` can still return a session that has only moments of its first lease left.
- By reading, a tooz thread that is handed a lock to release, and has a lost grant of its own from before, releases that one and leaves the lock held.
- By reading, a Python `connect` or `reopen` with no descriptors left raises `OSError` and not a `bastion.Error`, which would end a `Candidate`.
- By reading, the resolver drops all its addresses for a passing `ErrConflict`, which takes a group of many thousands that changes quickly.
