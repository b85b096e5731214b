# An agent, in place of a third cache

## The problem

Only Go and Python had caches, so each read from any other language went to the master. A third client core was not wanted. The mark: a cached read in a fifth of the time of an uncached one, with nothing sent to the cell.

## The design

An agent is a server's HTTP address with an ordinary client behind it.

| question | chosen | rejected, and not built |
|---|---|---|
| Whose session holds a caller's lock? | The caller's. Each of its calls gets a connection of its own to a server. | The agent's, with the agent timing its callers: its death would end every lock, and its pause could keep a dead holder's. |
| Which server? | The one that the agent's client is using. | A second policy for choosing one. |
| Who may call? | The kernel says which user owns the other end of a loopback connection. | A token, which `curl localhost` would need too; and a Unix socket, which Java's HTTP client cannot use. |

The kernel says that a socket which has been closed and still lingers is root's, and for one that has gone it gives the listener at that port. Both are refused.

## Figures

Five replicas and a proxy in TLS, the agent and the caller all shared two cores, on a machine that other work kept busy. One call at a time, on 50 names with a Zipf law, with the targets taken by turns.
These are medians in µs, as the range of three runs.

| | at the proxy | at the agent | the worst ratio |
|---|---|---|---|
| `GET`, 1 KiB | 1,281 to 1,649 | 133 to 145 | 0.10 |
| JSON, 1 KiB | 1,485 to 1,736 | 157 to 183 | 0.11 |
| gRPC, 1 KiB | 2,277 to 3,347 | 507 to 903 | **0.27** |
| `GET`, 256 KiB | 3,151 to 3,657 | 756 to 960 | **0.30** |
| JSON, 256 KiB | 3,850 to 4,449 | 1,049 to 1,439 | **0.32** |
| gRPC, 256 KiB | 5,514 to 7,417 | 2,770 to 4,186 | **0.56** |

So the mark is met for small files over HTTP/1, and missed in gRPC and for large files. In a quieter minute the proxy took 690 to 1,050 µs for the first two rows, and their ratios were 0.15 to 0.24, before the first change below.
An empty `/livez` took 49 µs over HTTP/1 and 130 over HTTP/2, which no cache can save.

Java's library, in one run: a read of 1 KiB took 0.66 ms through the agent and 6.4 ms without; of 256 KiB, 5.2 and 32 ms; a listing of 20,000, 23 and 69 ms.
A connection for each call showed in the changes: a write of 1 KiB took 14 ms against 13, one of 256 KiB 51 against 31, and a lock with its release 39 against 28.

| change | its own gain |
|---|---|
| Callers that take no turns share Connect's handlers, which a server makes anew for each call. | JSON of 1 KiB: 208 to 230 µs became 157 to 183. gRPC: a quarter less. |
| When a server is late to greet a caller's connection, the agent makes a call of its own. | A `KeepAlive` past a hung server took 1.4 to 2.5 s, and then 0.5 to 1.6. |
| With no cache, reads pass straight through. | They had asked for leave to cache, which is a change in the log: 7 ms against the proxy's 1.2. Then 2.0 against 1.3. |

## What torture found

- The agent left a hung server only as an idle client does, since its callers' changes are not its own calls. Probes waited up to 5.0 s under `pause_master`, and 4.0 after the second change above.
- Java called the outcome of a repeated change unknown when the cell had forbidden it.
- That first run of trials also broke P10, under `wrong_mtu_master` and `kill_master`, while the machine stalled for seconds and masters that nobody had struck fell silent. The same seed had no violation after the two fixes, which do not explain that.
- With the whole run confined to two cores, five JVMs and seven servers made almost no progress, and a trial's probes could not open their sessions in a minute. That was not traced.
- Under `slow_links`, callers of one agent went unserved for up to 9 s, and two with leases of 3 s lost their sessions. Each move of the agent's client ended all its callers' connections, and
  Java gave up an attempt after about a second. Now a connection on a server that the client has left ends only after 1.5 s of silence, and an attempt has over 3 s.
- **`slow_links` still fails.** Three runs of that trial alone, side by side on a machine with a load of about 190, gave 16 violations of P10 through agents, 3 for Java directly, and none for Go.
  The longest waits were 5.4, 5.9 and 4.8 s, and sessions with leases of 3 s were lost. No answer was wrong. A renewal through an agent takes a connection, a greeting and the call, where Go's takes one trip.
  [Connections are now kept](bugs/one-program-at-an-agent-cost-another-its-lock.md). We then wrote: the next step is to keep a connection for each caller's session. It must then be read while it is idle, or its proxy reports the session as unread.
