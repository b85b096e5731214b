# An independent review of ZooKeeper's port and model

## What broke

| finding | fix | test |
|---|---|---|
| The master took ZooKeeper's calls, with any identities, from a proxy of an earlier release. | They are refused below proxy protocol 4. | `TestZooKeeperCallsAreRefusedFromAProxyOfAnEarlierRelease` |
| Past 256 KiB of ACLs, a revision's events went to every watcher. | Such an event says that its ACL is omitted. Its watchers are disconnected, and set their watches again. | `TestEventsCarryACLsUpToABound`, `TestAnEventWithoutItsACLDisconnectsOnlyItsWatchers` |
| An ordinary change in lane 0 reset the attachment. So did a refusal for want of session memory, which needs no unusual client. | Every reply in that lane inherits the attachment. | `TestNoReplyInItsLaneDetachesAConnection` |
| A follower could apply 32 of the largest multis in one step. | With a mount, its step ends at 48 KiB of entries. What that costs large writes was not measured. | `TestFollowerThatCatchesUpAppliesDenseEntriesOneAtATime` |
| Beside six clients' largest multis, a watcher of another node was disconnected 5 times in 10 s. A page of events ended after two or three multis, even if it could show none of them. | A revision that the cell's ACLs hide whole is passed over. **That run was in the clear, where nothing is hidden, so it remains a known issue.** | `TestOnePagePassesAllOfAnotherTenantsMultis` |
| Reading the port had no duty cycle. | Heavy readers take turns of at most 4 ms. | `TestHeavyReadersOfAPrincipalShareAQuarterOfAThread` |

## The bystander's test

`TestBystanderIsServedBesideAHostileTenant` is unchanged. A proposal to run ZooKeeper's floods apart was rejected: CI would no longer see them
beside the others, a full cap, evictions or a restart. These are all the review's runs. Each shared its cores with other work, at load averages of 100 to 400,
so they do not show how much the fixes gained. A call may take 12 s.

| program | cores | race detector | slowest call |
|---|---|---|---|
| before the fixes | 2 | no | failed |
| with all but the passing over | 4 | yes | 1.5 s; and while a benchmark took the whole machine, 7.4 s once and a failure once |
| with all | 4 | yes | 3.3 s |
| with all | 2 | yes | 4.7, 5.3 and 5.9 s |

## What held

- **Torture** now records ZooKeeper's clients, and ordinary ones that cache their nodes. Seeds 4801 (90 faults, 10,183 such calls), 9000000 and 1 had no violation.
  It caught programs without `commitZK`'s check, and without events before replies, in 15 s. One without the fencing of writes passed two runs of 15 s, and was caught in one of 45 s.
  Two cachers are too few for wide invalidations or shared reads (C10, C11), so those were only read: both rest on committed interests, as `commitZK` does.
- The suites of Vault 1.21.4's backend, kvtools/zookeeper 1.0.2 and Vitess 0.24.4's `zk2topo`, which skips itself after its checks as it does on ZooKeeper.
- 12,964 requests, most of them mutated: each was answered, and no connection was lost.
- Names with spaces, dots, backslashes and invisible characters. The largest multis, and the end of a session with 1,024 long paths, under a recursive watch and a feed.
- A backup and restore with 10,252 nodes, one of 1 MiB: the ephemeral ones were gone, their parents' counts right, and zxids higher.

Names of over 255 bytes, which Dubbo makes, paths over 31 deep, and a 1,025th ephemeral node are still refused. A close from a session's earlier connection can still end it.

## The simulator's excuses

| excuse | verdict |
|---|---|
| A server's stopped clock counts as part of a packet's journey. | Right, and in the manual, but it lasted as long as the connection. It now lasts 3.5 s, about as long as a renewal from before the stop can be used. 1,500 seeds pass. |
| A client may be disconnected in the calm. | Wider than the restart that it was for. It now begins once that client has recovered. 1,000 seeds pass. |
| The ledger ignores a close that an attach has overtaken. | Right: the state refuses it, so no session ends. |
