# What stays open in the clients

These known issues were looked at again when [probes](many-hung-servers-were-greeted-in-turn.md) were added. The options below were only reasoned about, and none was built.

| issue | option | why not |
|---|---|---|
| A session with no spare descriptor hangs up on a stalled server | Let a process's clients take turns at its last descriptors | Behind dead proxies and hung servers each turn takes seconds, so thousands would expire while they waited. |
| A wall clock jumps past the certificates' end | Judge an open connection by the time of its handshake, plus the time since, without steps | A clock that was put right would go on trusting an expired server. New connections would be refused all the same. |
| Half of a bare list is down | Take the only cell that answers | That may be a stranger at a stale address (P13). |
| Crowded servers hold up a new client | Pause only once each server has been tried | Every client of a storm would then greet each proxy, which is [what the pauses stopped](../dialling.md#what-failed). Probes do not help, since a crowded server answers them. |
| An idle client dials every replica that is down | Probe in place of dialling | A refused probe costs as much. [P10 needs each to be tried](refusal-taken-for-a-dead-replica.md). |
| Replies trickle from a proxy | Move only when a call waits behind another | The large call starts again too, so a client on a narrow link of its own would suffer as under [the fix that was undone](client-stays-while-replies-trickle.md). |
| A slow call is sent again behind itself | Have the proxy give the old connection's calls to the new one | Leave to cache is tracked by connection (C10), so a mistake would be a stale read. |
| A change waits in its connection | Have the proxy estimate the client's clock, and shed it | The proxy reads it only after the wait. Past the deadline, its caller has already been told that the outcome is unknown. |
