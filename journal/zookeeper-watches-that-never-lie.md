# ZooKeeper's watches: none lost to an ACL, and none false

## ZooKeeper's own ACL

A watch [ended untold](bugs/zookeepers-acl-ends-a-watch-untold.md) if its node changed while ZooKeeper's ACL closed it. That copied ZooKeeper, and hid nothing: `exists` needs no `READ` here, and shows the version and the zxids.
So a watch on a named path now always fires, and its ACL is not even decoded. If `exists` ever needs `READ`, this must be thought through again.

A recursive watch keeps the filter, since it would learn names. It must then be told when it may have missed something, and the only word that the protocol has is a closed connection.

| when to close it | result |
|---|---|
| At each event that is withheld | A watcher of `/` would be disconnected by every write to a protected node, and learn when those happen. |
| At the next visible event of a node that had one withheld | A node that is opened and not written again is never noticed. It needs memory for each node, which a reconnection loses. |
| **At a `setACL` that changes whether it may read the node** | The front keeps nothing. The cell sends an event with both ACLs. It is not in the log, so it needs no cell version. |
| **At an auth, if an event has been withheld on this connection** | Closing at every auth would loop for a library that sets its watches before it sends its identities. |

The event has the kind that a change of the cell's ACL has, so an older proxy closes all recursive watchers there. A new kind would have reached its clients as a change.

## A note that cannot be kept

If the cell cannot keep [the note of blind watches](bugs/blind-watch-moved-as-its-right-returned.md), replies carry the client's old zxid. After a reconnection its newer watches then fired for changes that it had read.

| way | result |
|---|---|
| End the session | It would lose its locks before its lease ran out. |
| Fail the `setWatches` | Libraries do not pass that on, so the program would go on believing in its watches. |
| Close the connection | The library sets the same watches again, for ever. |
| Pack the note | It only moves the limit, and does nothing when session memory is full. |
| **Refuse just the new watches that a reconnection would fire** | The caller gets the error. Its other calls and watches go on. |

Working out which those are showed a second case: the cell may hold an outdated note of a watch that has since fired, and refuse the correction. So the connection now tracks what the cell really has, and tries again each second.

## Signed numbers

An independent test found that a last zxid of -1 hid a missed change. `TestSignedNumbersMeanWhatTheyDoToZooKeeper` now gives each number on the wire values around zero and at its ends, at ZooKeeper 3.8.0 and here.

| number | what differed |
|---|---|
| zxids | A negative one was after every change, and came back in replies. |
| lengths | Any negative one was null, so a damaged `setData` wrote null. A null path read the root. |
| types of watch | An unknown one gave another error. |
| TTLs | Zero was allowed with a mode that has none. |
| xids, versions, modes, permissions, timeouts, session ids | nothing |

Two differences stay. A null list of watches is empty here, and a null id in an ACL is an empty one; ZooKeeper fails on both. A negative TTL with a mode that has none stopped the real server, so that is not compared.
