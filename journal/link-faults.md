# Slow, narrow and lossy links in the lab

The lab could cut a server off from everything, but real masters more often fall sick: their packets are late, their link is narrow, or only some
of their peers hear them. To measure those faults, the lab has to make them as a network would. They must strike every connection of a process,
including kinds that do not exist yet, in Bastion, etcd and ZooKeeper alike. They must work with 90,000 connections and without root, and leave
the data path of other workloads alone.

## Delay, loss and rate

| option | |
|---|---|
| netem | The usual tool. The kernel that we measure on is built without it. |
| a TCP relay in front of each server | Not built. It needs two descriptors for each connection, acknowledges what it has not delivered, and can only imitate what loss costs. |
| a TUN device, or a namespace for each server | Not built. Every byte is copied out of the kernel and back, and with namespaces that happens between faults too. |
| **a netfilter queue** | Chosen. The packet stays in the kernel, and the lab hears only its number and size. One rule turns it on, so between faults nothing passes through the lab. |

The kernel lacks nftables' own `queue` statement too, so the rule uses the `NFQUEUE` target of iptables, through `nft_compat`.

Loopback's packets are up to 64 KiB. Then 2% of packets is far fewer losses than on Ethernet, and TCP's first window is 640 KiB and not 14.
So these workloads run with an MTU of 1,500.

The first version had the kernel split everything into packets of that size before queueing it. That was too slow, so now it does so only for loss and for a narrow link.
These are single runs of 16 connections that fetched 768 MiB from one server, on a 32-core machine with a load average of 60 to 80 from other work:

| fault | always split | split only if needed | the lab's own lag then, on average |
|---|---|---|---|
| 40 ms of delay | 92 MiB/s | 453 MiB/s | 0.5 ms |
| 2% loss | 100 MiB/s | 90 MiB/s (still split) | 3.8 ms |

A link of 12 MiB/s carried 11.4 MiB/s of payload. Since the lab can still be the limit, results have `link_lag_ms`. With 90,000 sessions and 5,000 writes of 1 KiB a second,
through a delay, a loss and a narrow link in turn, it was 0.6 ms.

## Whose packet is it?

Bastion dials from the address at which it listens, but a fault should not depend on that, and etcd and ZooKeeper do not. Isolation tells a peer's packets by its
group id. That needs root, and finds only what the process sends and not the answers, so it cannot cut one link both ways.

Under faults of links, each `connect` therefore stops under seccomp, as syncs already do for a slow disk. The lab borrows the socket with `pidfd_getfd` and binds it to the server's
address. After that every fault is a rule about addresses. Both peers ran `sick-master` this way as an unprivileged user. Group ids remain for workloads that only isolate, so that the
main job is measured as before.

## What remains untrue

- All servers share one kernel, and its congestion control. Figures should say which that was.
- Removing a firewall chain makes the kernel drop every queued packet. So when a cut ends during a delay, the packets in flight are lost.
- The buffer of a narrow link, 50 ms, is a choice. A deeper one would turn some of its loss into delay.

[The first figures](runs/failover-before.md) were made with these faults.
