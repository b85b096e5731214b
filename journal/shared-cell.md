# What a shared cell needs

A trial as a new user could not find which tenant filled a cell, could not connect ZooKeeper's clients that lack TLS, and could not give Prometheus a group.

## Decisions

| question | chosen | rejected |
|---|---|---|
| How are all principals listed? | An operator's question, in pages of 1,024 accounts. The command sorts. A page takes the master 0.12 ms. | One reply, which would be work for each principal in front of every client's call. A flag on the old query, which 0.7 would ignore, and so give a short list as the whole. |
| Who ranks the largest? | The master, 512 accounts at each heartbeat: 6 µs a step with 10,000 in a warm cache. | A heap kept at each change, which is in the writes' path. A follower, which does not know the session pools. |
| By what? | The largest share of any one of the four limits. | Bytes, which miss a tenant of empty files or of sessions. |
| How does it reach status? | In the master's reports, but only for a second after a probe. | In every report: those already fill the narrowest links. |
| Who sees names? | Administrators. Others, and their scrapes, get the five shares. | Names for all: any certificate may scrape, and a client may not see another's quota. |
| Who is a caller without TLS? | The holder of a client certificate that the server is given, and checks twice a second. | A bare name, which no revocation or expiry would reach. |
| Does it get that `x509` identity? | No. Such an ACL was written to ask for proof. | |
| That certificate is revoked when the server starts. | It starts, and the port admits nobody. | Refusing to start: one tenant's revocation would keep a replica down. |
| A mount of its own? | No: one front serves both listeners, within one budget. | A second front, which would double the memory for watches. |
| Does discovery cache? | Only at an agent. | At a server, whose death would then hold up every join. |

## The mirror's loose ends

- A ZooKeeper node is a file that can be listed. A runner looks for one at or above its root, in both cells, and again if the root appears later. A subtree that merely contains a mount is still mirrored without its nodes.
- A second restore from one backup has never heard of the first's id, so the runner took it for another cell. The record now also has the source's lasting id.
- The alert for lag remembers the last confirmed time for a day, so that it fires when every runner has died too.

## Trial

The built program, outside the checkout: three replicas in TLS and a proxy, on two cores of a machine whose load was about 60. Each time is of the whole command, three times over.

| | small | large |
|---|---|---|
| `quota show --all`: 10 and 10,000 principals | 16 to 18 ms | 81 to 86 ms; with `--json`, 84 to 118 |
| `status`, likewise | 14 to 24 ms | 19 to 29 ms |
| discovery by `curl`: 3 and 5,000 members | 17 to 21 ms | 22 to 29 ms |
| kazoo's `set` without TLS: 100 bytes and 500 kB, mean of 50 | 3.5 ms | 25 ms |

All 10,000 sizes were right. The idle master's coordinator worked for 0.20 s in ten with 10 principals, and for 0.33 s with 10,000 and their files. That was one reading each, and the ranking's own benchmark explains under 1% of it.

The master was then killed under all of them at once:

- Twelve listings in a row each had all 10,000.
- Debian's Prometheus had no failed refresh, and found the 5,001st member. When the group was closed to it, it got 403 and kept its targets. Its serverset discovery, which has no TLS, found a member through the new port.
- kazoo kept its connection. The longest of its 515 writes, each read back, took 0.06 s. It was disconnected once its principal was revoked.
- A mirror of the 10,000 files into another cell was whole.

With `1c4515cb` as the master, as the follower that was asked, or as the proxy, `--all` exited 2 and said to finish the upgrade, and status left the headroom out.

`bastion certs revoke` took about 35 s, with 10,000 holders' directories to write.
