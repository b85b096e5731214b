# An operator's questions

The problem: a write could take four seconds and nothing said why. All that is needed to say is in the master, on the one
loop that every client waits for, and it is wanted most when that loop is busiest.

## Where a question travels

- *The administration port* is where handover goes. But the status page of a proxy would need an administrator's certificate
  to call it, and would then have to enforce roles by itself.
- *A session* needs a commit to open, and an overloaded master refuses that first.
- **A call with no session, through any proxy** (chosen). The proxy knows the caller's role, and is already trusted to say so.
  The answer leaves under the master's lease like any other. The page and the command line share it.

Eviction changes something, so it goes to the administration port, which logs who asked.

## What a question may cost

None does work for each session. Lists are cut at 256, and the list of sessions comes in pages of at most 8,192 slots.
`go test ./internal/core/master -run - -bench Questions`, on a Xeon that was busy with other work, with a million sessions that all
cache one file and wait for one lock:

| busiest | a page of a search | holdups | lock | a full page | a session with 16,384 locks |
|---|---|---|---|---|---|
| 2 µs | 53 µs | 77 µs | 107 µs | 120 µs | 2.7 ms |

The last is a sort, since a core may not let map order show. Finding a session by its number needed a second map in the state.

## Counting

The Prometheus client's counters are atomics behind an interface, and a core may have neither. The cores add to plain
integers, and the replica's loop publishes a copy ten times a second. One histogram observation and one pass through the
sampler take 8 ns together and allocate nothing (`go test ./internal/core/stats -run - -bench .`). The whole has not been timed
at full size with and without.

The busiest names come from Space-Saving with 128 places, fed by a sample. A fixed rate would see nothing of a quiet cell, or
be dear in a storm; so the rate halves with each 256 samples, and doubles four times a second.

Two wrong guesses, both found by looking at the page under load:

- The graph first showed the p99 of the wait for cachers. With a frozen client holding up a file for seconds, it read 0.1 ms:
  two changes among a thousand a second do not move a percentile. It now shows the longest wait. For the same reason the master
  remembers its last 32 long rounds, each with the cacher that it waited for last.
- The list of busiest files was padded with names sampled once, at 0.2 a second, which looked like measurements. A name is now
  left out unless most of its weight is its own.

## Addresses

- *In the log, with the session*: wrong after every move, or a commit for each.
- *Asked of the proxy when wanted*: free, but the client that an operator asks about is usually dead, and its proxy has forgotten it.
- **Told to the master, which keeps 40 bytes a session** (chosen). A proxy reports each new connection, and every connection to a
  new master at a few thousand a second, so as to stay out of the failover's first second. The KeepAlive's stamp tells a live
  connection from one that a proxy does not know to be dead. What is lost: the address of a client that had gone before a failover.

## Eviction

An entry that ended the session at once would break P2 for a holder that cannot be told. So an eviction only stops the
renewals, and the ordinary expiry does the rest; no new rule about time is needed. The mark is in the log, or a successor
would renew the session and the operator's command would have been a lie.

After a failover an evicted session could in principle go after one session lease, not after the grace period too. That would
save 45 s in a rare case, and make P6's "always through a failover's grace period" untrue. It waits.
