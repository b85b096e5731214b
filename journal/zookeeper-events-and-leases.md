# When a ZooKeeper client may be sent an event

The problem: any packet makes a client believe in its session for two thirds of its timeout. A server whose clock has stopped does not know what is left of the lease.
An answer can wait for a renewal. An event cannot, since that would keep a dead client's session for as long as its watches fire.

## Decision

The server asks the master what is left, after the event has come. The question is a read with no operations, as for `sync`, and the answer is in a field that only an attach used.
So no protocol changes. An older master leaves the field zero, which still says that the session is alive. Events that go with an answer need no question.
The master's word is used for 250 ms after it comes, so the reply to a slow call asks too.

| other design | result |
|---|---|
| Ask only whether the session is alive | The model's control `OnlyAlive` fails. |
| Use a check that is already on its way | `EarlierCheck` fails. |
| Renew for the event | `RenewForEvent` fails: a silent session ends late. |
| Compare the server's clock with the master's, once for all connections | Not built. It is cheaper for a large fan-out, but says nothing across a change of master. |

It costs one more round trip for an event, and one small read at the master for each watcher and burst of events.

## What cannot be mended

**A client that pings rarely hears late.** Let it be silent for 0.45 of its timeout when an event comes. It may be one of Rust's, which ping after two thirds.
It may as well be Java's, whose ping was lost on a path that still carries our packets. The server has seen the same in both cases. If it sends the event, Java's believes until 1.12 of the timeout.
Either the session lasts that long, and a silent one no longer ends 2 s after its timeout (`RenewForEvent`), or there can be two leaders (`EventOnAnyLease`). ZooKeeper chooses the last.
We keep both promises, and the event waits. To learn each connection's habit was considered: it would still break the first promise for those clients, and would not help before their first ping.

**No pong goes during an outage.** Only the master can say that the server's clock has not stopped. So an outage that begins with a ping has a third of the timeout, where it could have more before.
kazoo takes up to 0.4 s off that, at random. With a timeout of 4 s it is therefore suspended by an outage of 1.7 s more often than it was. It keeps its session.
To send it only the pong's first byte was considered, since kazoo then waits for the rest. But after a stopped clock that byte would let it lead past its session's end.

**A slow reply renews a silent session once.** The C library sends nothing while it awaits a reply, so the server cannot tell it from a dead client.
To send the reply on the old lease allows two leaders, and to withhold it disconnects a sound client.
To spare the clients that have pinged during the call was considered, since those are not C's. It would not help one that dies before it pings, and a live one whose ping was late would wait.

## Where the manual promises less than that of `10c139ec`

| it now says | which is the cost of |
|---|---|
| An unread client is not silent, and after a slow reply the timeout counts from that | [serving clients that await their replies](bugs/zookeeper-clients-waited-for-their-own-packets.md) |
| A client that pings rarely hears late; a pong overtakes replies | nothing: that release did the same, and did not say so |
| A change of rights can close a watcher's connection, and a recursive watch needs the right to its node | [watches that neither leak nor sleep](bugs/zookeeper-watches-around-a-change-of-rights.md) |
| A busy `multiRead` of megabytes, or a count beside a flood, can time out | [answers of one moment](bugs/zookeeper-answers-of-several-moments.md), where those were torn |
| An import refuses finished items | [not serving them twice](bugs/import-reorders-and-revives-items.md) |
| ZooKeeper's ACLs bind the other ports | [closing that way round them](bugs/zookeeper-acl-keeps-nothing-from-other-ports.md) |
