# The cell stores what it knows of its servers

**The problem.** Two reports had one cause: a server was known only while it answered. `status` lost the replicas of a dark zone, just when an operator wanted them. And `roll` succeeded without a cut-off proxy once every replica had restarted, since only memories had it.
[An earlier fix](bugs/repeated-roll-skipped-a-cut-off-proxy.md) reordered the roll to spare one memory, and could not cover `roll replicas`.

| where to keep it | result |
|---|---|
| The roster of rule F6 | It has ids of processes and no addresses, is not part of the state, and must drop a silent proxy within a lease. That is the opposite of what a roll needs. |
| The members' records in the log's position | They suit zones, but a changed zone would be a change of membership, with all of its waits. They do not suit proxies. |
| The cell's own record, beside the members' caps | It is hashed at every entry and saved with every change. A thousand addresses would be on the hot path. |
| **A record of its own, changed by audits' entries** | Chosen. Other entries pay one comparison with nil, and one more number in the cell's checksum. |

An entry carries only news, of at most 32 proxies, so its size does not grow with the list. News is idempotent, and the master repeats it until its state agrees, so a lost entry or a failover needs no other handling.

**How a proxy leaves.** A timeout would bring the false success back, for any cut that outlasts it. A command alone would be needed after every restart of a pod, whose address changes. So a proxy that drains says so, and is no longer missed; any other stays until `bastion retire`.
A stopped proxy is still remembered, among the last 256, because a bare list of two proxies must go on meaning the cell while one restarts. A drain with no clients used to end before it was announced. It now waits for the master's next report.
That comes before the entry, so a master that died in between left the proxy missing. Followers hear the drain too, and now keep it until it is stored. To make the proxy wait would have slowed every stop.

**What a roll does about a missing proxy.** To run the command regardless is simplest, but the address may be another team's by now. So the roll asks there. If a proxy of this cell answers it has its turn, if another cell does it has none, and otherwise the roll does not begin.

**What is left.** At cell version 7 nothing can be stored, so each replica keeps the same list in memory, and the old reordering of the roll stays for that version alone. Both can go when the floor is 8.
A replica of `1c4515cb` does not know which proxies were stopped, and the roll at first took all the silent ones for stopped, and succeeded. Now it asks, and `--without` answers, since such a replica cannot retire one.
To let a refused connection count as stopped would spare most of the questions, but a proxy that has crashed looks the same, and returns with the old program. A proxy that has been silent since before every replica started is still on no list.
A proxy is stored within two audits, 0.4 s, of joining. One that is cut off sooner, just as the master fails, is not listed.

**Tests.** `TestARollIncludesACutOffProxyAfterEveryReplicaHasRestarted`, `TestARollWaitsForAMissingProxyUntilItIsRetired`, `TestAZoneIsKnownWhileItsReplicaIsDown`.
