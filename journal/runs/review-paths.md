# An independent review of the way from a client to the master

It attacked what [paths](../paths.md) describes, as of `7cfebd6`, on a 32-core machine that other work held at load averages of 75 to 105.
It found no wrong answer, but one way to lose a session and one outage with a healthy majority. Each bug is in [bugs.md](../bugs.md).

## A client that can reach only its proxy lost its session

A firewall drops what a client sends to the replicas, and its one proxy is cut off from the cell for less than the grace period. The client left
the proxy, and tried five learned addresses for up to 8 s each. We ran real processes with the shipped leases, once for each figure.

| from the end of the cut until the lock was safe again | a cut of 30 s | 35 s | 40 s |
|---|---|---|---|
| before, `Sticky` | expired | expired | expired |
| before, `Spread` | 0.02 s | expired | expired |
| after, `Sticky` | 0.03 s | 2.7 s | 0.02 s |
| after, `Spread` | 0.04 s | 2.2 s | 0.02 s |

Now the given addresses are tried again after each long timeout at a learned one. A client can still be in the middle of one dial of 8 s.
We built no other mend. To overlap dials would multiply the handshakes in a storm, and a fixed timeout for connecting would shut out slow dialers.

`proxies-cut-off.yaml` does not show this, since its clients escape to the replicas. `TestHolderThatCanReachOnlyProxiesKeepsItsLockWhileAllAreCutOff`
has a client that cannot. It fails if the master's grace period for a lost proxy is taken out.

## A move that was logged in part

A replica goes by its `--members` only while the log has its own address wrong. So once the master had logged three new addresses of five, those
three called the other two at their old ones. If two of the three then died, and the other two started, there was no master in the 90 s that we waited.
In a moved cell with a replica of `f1bc38a`, which sends no list, that replica was lost as soon as a newer one became master.

A move is now logged whole or not at all. The price is that a moved member which is down, or of an older release, holds it up.

## The 4.7 s with a paused master

We ran `no-proxies.yaml` at scale 0.3 with only the pause, and no writes to cached files. The worst second was 330 to 389 ms in six runs before this review's changes, and 336 and 344 after.

But the long wait could still be had. We paused a proxy for 0.7 s, and 0.5 s later for 8 s (`pause_proxy` twice, with `--proxies 2`). On waking it
read the pings that had piled up, and said that it was busy. Its clients then waited 400 ms to ping and 4.2 s to search, which is the figure first seen.
So that was very probably a false `busy` too, though we cannot prove it of the one run.

| worst second of the second pause, in ms | |
|---|---|
| before | 4,738, 4,818, 4,916 |
| pings do not count for 200 ms after a freeze | 455, 1,049, 1,288 |

What remains is probably the client's allowance for its last renewal, which the first pause made slow.

## Searches

Both of these were shown on the session's core alone.

- Each pong that said "cut off" began the search again, and each new call brings on a pong. A busy client could begin ten searches a second, and finish none that took 100 ms.
- A move that a search had made did not count towards backing off. Between proxies that greet promptly but answer late, a client moved every 300 ms for ever.

## What held

| tried | result |
|---|---|
| 12 changes to a tunnel and back under load, in the clear and in TLS, with the bytes of each abandoned link delivered late | No violation in about 23,000 operations and 7,800 commits each. `TestLoadThroughChangesOfLink` is a short form. |
| The master alone learns that a proxy in a tunnel is revoked; or the proxy alone that the master is | The link is closed. `TestARevokedProxyLosesItsTunnel` keeps the first. |
| The proxy alone learns that the follower is revoked | It takes another follower. |
| A master of `f1bc38a` or `7eb1e5a`, with new followers, cut from a new proxy | Served through a tunnel after 2 s. |
| A new master whose followers are all old | No tunnel, as documented; served when the cut heals. |
| `bastion-lab torture --duration 150s`, seeds 1 and 2, after the mends | 336 faults, 356,852 operations, no violation. |

By reading alone, we found no way for a link to be dropped while its proxy uses it, for a window to stay shut, or for one copy to move a member.
Tunnels that overfill the master's 250 places for servers evict the newest connections, which are other tunnels.

## Suspected, or left

- A master that keeps renewals waiting for 400 ms makes idle clients ping, and so makes every proxy call itself busy. A proxy that hangs just then should cost 4.7 s. We did not run it.
- A proxy of an older release counts every ping towards `busy`, early ones too.
- A proxy with a link that is cut may claim another at the master, which then neither closes the old connection nor sends on it. If the far machine has vanished with nothing unacknowledged, the descriptor stays.
- When a proxy dies, its clients may come to a replica that still names that proxy as the place to move to. Their move fails, and they stay at the replica for 30 s.
  That is probably why `TestClientsOfOneReplicaSpreadOverProxiesAsTheyComeAndGo` often takes 54 s, and not 14.
