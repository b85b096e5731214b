# Front ends that dropped what a caller meant

An independent review of `b30bd03c` found several places where a front end silently did something other than what was asked.

## Guards

`"ifHeld": ""`, `"ifHeld": null` and `"ifGeneration": null` each made a blind write. proto3 has no presence for a plain string, and protojson skips nulls.
Looking for the rest of the kind found more: `ifInstance` or `ifAclGeneration` of 0 in a `Commit`, `If-Match` or `Bastion-Sequencer` as a header of a call,
a guard in the query, and `"contents": null`, which emptied the file.

`if_held` is now `optional`, and the JSON of a change is read a second time for values that protojson takes for none.

- **To refuse every null** would be simpler. But serializers that print all fields send `"ticket": null`, which is harmless.
- **To make `Op`'s two numbers optional** would also catch a zero in the binary encoding. It changes a message that is in the log, and costs an allocation for each use. A caller there has typed
  fields, and its library leaves the zero out before we see it. That was not done, and the manual says so.
- Python's `if_held=None` still means no guard: it is the documented default, which wrappers pass on.

## 250 streams

Package http allows 250 streams on a connection. gRPC's libraries then queue further calls without an error, so 250 watches kept out KeepAlives. The limit is now the sum of
admission's limits, so admission always answers first. Each stream was already charged to its caller's memory. With 300, 2,000 and 12,000 watches on one channel, every KeepAlive
was answered within 2 s, and so it was with 2,040 at a server of 1 GiB.

## Idle watches

A watch sent nothing while nothing changed, so a load balancer ended it after its idle time.

- **Pings** help only with HTTP/2, behind a balancer that counts them.
- **A heartbeat that the caller asks for,** as in etcd, leaves the default broken.
- **To answer a `Poll` with the known state,** as Consul does, would tell a script that waits once that the change had come.

So a `Watch` repeats its whole state, marked `unchanged`: a reader that ignores the mark still has the truth. A `Poll` in JSON sends spaces. A `Poll` in gRPC still sends nothing; such a caller has `Watch`.

## Sequencers beyond ASCII

Python sends headers in Latin-1. To escape only the odd bytes would be ambiguous with a path that holds `%C3`, or else change the text of ASCII paths that works today.
So only a sequencer whose path is not ASCII is escaped, and whole, which makes it begin with `%`. `fence` compares its stored marks with how they would be written again, so it keeps the unescaped form there.

## The resolver in jeopardy

`bastion-leader://` went on using a leader's address that it could no longer confirm. It now fails. The price is that an outage of the cell stops those calls, but a leader under `election.Lead`
has stopped by then too. A group keeps its members, since nothing rests on a member's being the only one, and failing would make every outage of the cell one of the service.

## Other users on loopback

The review also advised checking the peer's user on loopback, where in the clear every local user is an administrator. That was not built.
The released manual offers a cell in the clear to all of a machine, and a server usually has a user of its own. To refuse other users would stop those programs, and so would making them
ordinary principals, who may do nothing in a new cell. It loses no data and gives no wrong answer. A shared machine needs `--certs`, or `bastion dev --tls`.
