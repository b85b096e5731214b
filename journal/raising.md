# A cell that raises its own version, and never runs below 3

## The problem

Six known issues, one of them two masters in a term, said only "run `bastion raise-version`". An operator who never did kept the bugs for good.
And the master carried a second form of a dozen rules so that it could run at versions 1 and 2.

## Raising

| option | |
|---|---|
| Raise as soon as every member supports the version | The last restart of an upgrade would end the way back. Not built. |
| After one tour of audits | That is 10 to 20 minutes at full size, but under a second in a small cell. Not built. |
| The master counts from when it first saw all of them support it | A cell whose master changes often never rises, unless the count is logged, which version 3 cannot hold. Not built. |
| **Each replica holds the version back for a time from its own start, and says in its digests how much is left** | The master remembers nothing. Any one replica can hold the cell, and one that keeps crashing under the new release does so by itself. |

The default is an hour: three tours of audits at full size, and time to answer an alert. A day would span a daily peak, but would leave the losses that version 4 closes
open for as long. `--raise-after` takes any time, or `never`. The cost is one varint in each digest, and nothing for each operation.

## The floor

A master's entries carry version 3 at least, so its first one raises older data. The old rules for applying entries stay, since a store lags its log.
It goes to 3 and not to 4 so that one rule, every member's support, still decides the step that cannot be undone by `b30bd03c`.

That first entry would halt a replica of `a02c09d`, and `a02c09d` and `b30bd03c` speak the same protocols. So a replica hears the old peer protocol only while its data is of version 3, or it has none.
A cell below 3 upgrades by stopping once, or through `b30bd03c`.

Old records of locks move as audits pass them. A command of their own would have needed a cursor, a pace and a field; audits have all three.

## Which servers a new caller refuses

The image of a former member holds its old program, which no new rule reaches. At first it seemed enough to refuse `a02c09d`, since a cell cannot grow under `b30bd03c`.
But the two cannot be told apart by their protocols, and `b30bd03c`'s images lack the expiry of old memberships too. So sessions and proxies that stand alone refuse both.
Its documented order, replicas and then proxies and clients, allows that, with two exceptions that I missed at first:

- Its runbook runs the new program's `status` against the old cell. So whatever keeps no session still speaks the old protocol.
- A new replica's own proxy must reach an old master. It does while the replica's data is of version 3. So new callers can still be served by old images if a new program runs on one of them.

The price: to go back, clients and proxies must go first.

## Real old data

The tests open cells of three that the programs of `f1bc38a5` (version 1) and `a02c09d` (2) filled, and that were killed with a lock held.
I began with `926fc777`, the first commit of version 1, and its directories were set aside as damaged, by `b30bd03c` too. That commit had another checksum for frames,
and no ids for cells or members, under the same label. To open them would mean inventing identities, so they are now refused untouched. Its backups restore.
