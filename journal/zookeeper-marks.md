# ZooKeeper's marks, and its limits

[The port](zookeeper-front.md) worked, but had never been measured beside ZooKeeper on an idle machine. And it refused some things that real programs do.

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
