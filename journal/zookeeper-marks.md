# ZooKeeper's marks, and its limits

[The port](zookeeper-front.md) worked, but had never been measured beside ZooKeeper on an idle machine. And it refused some things that real programs do.

**In short.** The worst second and the CPU meet their marks, and a shortened run at full size lost no session. **The median write misses its mark, and twice ZooKeeper's peak was not shown.**

## Beside tuned ZooKeeper

`tallowmere` at scale 0.15, unchanged, at `6ffe5f8f`. One run each, in turn, on an otherwise idle virtual machine of 32 cores.

| | `bastion-zookeeper` | `zookeeper-tuned` | mark |
|---|---|---|---|
| worst second's p99, ms | 58 | 3,133 | a tenth: met |
| servers' CPU, s | 272 | 438 | no more: met |
| write p50, ms | 3.55 | 2.90 | no more: **missed** |
| p99 before the first fault, ms | 10.8 | 9.1 | |
| sessions lost; violations | 0; 0 | 0; 0 | |
| its processors' wait for the host's, s | 17 | 107 | |

The master's loop took 0.51 of a core there. Of that, applying entries was 0.04 and answering ZooKeeper's reads 0.04, while sending messages was over 0.17.
So we take the median to be the log's round trip and the poll after it, which ZooKeeper does not make. The port's own part of the delay was not timed.

## Peak writes

256 sessions write 1 KiB for 6 s. These are p99s in ms, of one trial each, and a trial passes below 100. Both hosts were busy: the processors waited 1 to 2.5 s in each second.

| offered | first host, `fa4dfec0` | second host, `6ffe5f8f` |
|---|---|---|
| ZooKeeper: 30,000; 35,000; 45,000 | 7,676; not run; 1,299 | not run; 23; 1,831 |
| Bastion: 25,000; 45,000 | 19; 33 | |
| 70,000 | 40 | 190 |
| 90,000 | | 689, with a median of 87 |
| 90,000, without `e4d25eb8` | | 5,910, with a median of 3,563 |

So the earlier guess that ours is the lower was wrong. ZooKeeper's is between 35,000 and 45,000, and ours about 70,000. We do not know whether the host or the commit made the second trial at 70,000 worse.

**`e4d25eb8`.** A `setData` filled an entry as a creation does, and its caller's address counted as another. So such an entry was also never bulky.
By the constants, the log had room in flight for about 670 lone writes of 1 KiB, where it has for 5,000 ordinary ones. Now they count alike. The last two rows are that change by itself.

What is left is the coordinator, [as for ordinary writes](peak-limits.md). At 45,000 on the first host it took 0.92 of a core: 8 µs a write to apply and finish, 2 to propose, and nearly 4 to take in.
A proxy's port took 0.37. The allocations that only ZooKeeper's writes make are a few percent of applying, in a profile, and were left.

## Full size

The lab's driver caches under its watches, so few of the 400,000 reads a second reach the master.

The first run never finished: it made a third of its changes, and some waited over 75 s. Yet the master took one core and a proxy half of one, while the machine spent 27.
The lab had laid the sessions out as it does Bastion's own, up to 19,000 to a process. But each of these had 520 KiB of buffers, and a process has a memory limit of at most 7 GiB.
`853f7888` lays them out as it does for ZooKeeper, and lets the buffer for reading start small, for both systems. **That mends the lab, and is no gain in the servers.** The second run was starved by other work, and was stopped.

The third, at `5eee18cd`, was beside other work too. It had all 90,000 sessions and the full rates, but lasted 30 s, with a sixth of the bundles, a kill and a pause of the master, and no isolation.
It had no lost session, violation or failed operation. The worst second was 190 ms, and the median write 11. **The unchanged workload has yet to be run.**

## Long names, and many ephemeral nodes

Dubbo makes an ephemeral node for each service, and names it by a whole encoded URL. We refused a name of over 255 bytes, and a session's 1,025th ephemeral node.
Both decide what an entry does, so the mend is cell version 6. The options that lost were reasoned about, and not built.

| question | options | why |
|---|---|---|
| Whose limits rise? | Everybody's; a hash for the name at the port; or **only those of ZooKeeper's nodes, to 8 KiB**. | Listings have one byte for a name's length, and the bounds on claims and interests count on 1,024. A hash needs the true name in every listing and event. |
| What does an ordinary listing do with a long name? | Leave it out; or **fail**. | To leave it out is a wrong answer, and a page could pass over any number of them. The price is [a known issue](../KNOWN_ISSUES.md#security). |
| How does the index hold one? | Wider lengths and cursors for all; or **whole, with its length's high bits in the unused field**. | Ordinary names take no more room. |
| How do many nodes go at a session's end? | A higher limit, in one entry; or **1,024 in each step**. | At some 8 µs each, 10,000 would hold every replica for longer than an election takes. A watcher can thus see part of them gone, as it cannot on ZooKeeper. |

A session's list of paths becomes a B-tree past 1,024, which costs every session one pointer.

Left as they are, since we know of no program that meets them: 32 levels, 5,120 operations in a `multi`, and ACLs of 4 KiB. SASL is met, and is not built.

## The suites again

kazoo's 470 pass, and the same 6 fail. The comparison now has paths of up to 3 KB. On a loaded machine, two of its five runs of 150 rounds differed, and so did one that sent each step's requests in a single write.
In each difference that we kept, ZooKeeper had judged a `delete` by the ACL from before the `setACL` that was just ahead of it on the same connection. In the other runs it answered as Bastion does.
The test now lets ZooKeeper, alone, answer a `setACL` before it sends on. Two runs of 58,553 answers then had no difference.
