# An independent check of Java, the agent, mirrors and the queue's turns

All ran on four cores of a machine whose load was 100 to 430.

## Answers from a restored cell

The cause that [the library's page](../java.md) inferred is confirmed. Java's `Open` waited at one founder of three until the others came. Then a file was written, backed up and written again, and the cell was restored.

| servers | Java read the older value |
|---|---|
| before an answer named its cell as it began | yes |
| after that | no |
| either, through an agent that was restarted after the restore | no |
| the last release, which names no cell | **yes** |

So Java now takes no answer that does not name its cell. It needs an upgraded server, or an agent.

## Java and `revoked`

By reading: it took `4096 (0x1000)` for 0x4096, `7d 3f 09 ...` for 0x7d, and a long decimal number for hex. It passed over a line's second number, and any line whose remark had a client's URI.
Servers take all of those, so nothing told the operator that Java still trusted the revoked one.

## Mirrors

- A runner took the copy to be known as of its own last transaction. One that was cut off just after an administrator's write left that in the copy for good, in 21 of 30 tries under a busy source.
  The record now has a sum over the copy's paths and checksums, which the next runner checks against the tree that it reads anyway: 0 of 30. To compare at every turn would have marked a sound copy `copying` each time.
- A runner that had exited over an unreadable file exited again after the right was given back, since the feed replayed the loss. It now compares the trees, which shows the rights of the present.
- A destination in TLS, a killed runner with a second waiting, a missing parent and a narrower `--read` all worked.
- Not mended: a mirror of ZooKeeper's mount is a plain file, and says `following`. None of its nodes is copied, as documented, but a refusal would be clearer.

## Slow links

The guess had been the agent's connection for each renewal. But a proxy gives a renewal only to the connection with the session's newest `KeepAlive`. Java repeated one after an 18th of the lease, and through an agent
always at the same proxy, so each repeat cost the last its answer. A repeat at a server that has the call now waits a second.

| `torture --seed 3 --trials slow_links --java`, one run each | violations of P10 |
|---|---|
| with `--agent`, before | 16 |
| with `--agent`, after | 2, in a run in which the machine stalled for 2.3 s |
| directly, after | 0 |

Those two were sessions with leases of 3 s, and were not traced. A renewal that takes over a second is still overtaken. The whole cure is for a proxy to answer each connection's own `KeepAlive`.

After these changes, through agents, three trials of `pause_master` and `kill_master` had no violation. Nor had seed 5, with 58 faults and 4,641 operations in restored cells.

## The agent

None of 13,589 reads by `GET`, `Read` and `Poll` was older than the last acknowledged of 1,178 writes, while the agent was frozen three times for 4 s. A user in `--allow` was admitted, and another got 403.

## The queue's turns

Sixteen consumers in eight sessions took 1,500 items through three failovers. They put a third back, and 19,115 takes were cut short by their deadlines. No item was held twice or lost, and no turn was left.
