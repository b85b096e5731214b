# Tickets: one change each, in any order

## The problem

An independent review found three ways in which a caller of the gateway got a wrong result. Tests were written first, and they found more.

- A number that was used twice got the first change's result. Of 72 ordered pairs of nine different changes under one ticket, 38 were
  not refused, and 18 of those were told that they had succeeded. The same happened, even between lanes, when the second change
  arrived while the first was still on its way to the log, because the master knew pending changes by session and number alone.
- `Acquire` with `create` was two changes, and only the second had the ticket. A repeat ran the first again. It brought back a file that
  had been deleted, or failed for certain, because the parent had become a file, while the session held the lock.
- A `Release` in another lane could arrive first, release nothing and succeed. The `Acquire` then took a lock that nobody would release.
- A repeated `Acquire` returned its remembered grant after that had been released from another lane.
- A write with the number 2^64-1 made `Close` succeed without closing anything, since `Close` uses that number.

## Telling changes apart

| option | |
|---|---|
| the gateway looks at the shape of the reply | what we had; it cannot tell two writes apart |
| the cell hashes every change | puts a hash of every write on the master's loop, for Go clients that cannot make this mistake |
| **the gateway sends a fingerprint, and the lane keeps it** | a client that sends none pays one comparison; chosen |

The second was not measured. The refusal is definite although it does not go through the log: the lane's number only rises, so the refused
change can never take effect. While the first change is pending the master cannot know which of the two will win (it may be deposed), so it
tells the second to ask again. The fingerprint is a hash of the change's encoding, and a test pins its values, because gateways of two releases must agree.

## `create`

The gateway could have tried the claim first and created the file after `NOT_FOUND`, as the Go client does. But that `NOT_FOUND` uses up the
ticket. Instead the cell creates the file as a part of the `Acquire`, with the same draft and invalidation as any write. The gateway's own
look-then-create is gone, and every call with a ticket is now exactly one change.

## A release that arrives first

| option | |
|---|---|
| document that the release must use the lane of the `Acquire` | a comment in the schema said so; a mistake still leaves a lock held, silently |
| name the lane of the `Acquire` in the request | the same mistake, with a new field to make it in |
| refuse every `Acquire` below the highest number released | refuses unrelated claims that are under way in other lanes |
| **remember the numbers released in vain** | chosen |

The list is bounded at 64, because a session's record is saved with each of its changes. When it is full, everything below it counts as
cancelled, so the bound can cost a caller a retry but never a stray lock. It is kept only for releases that ask for it, so the Go client, which
cancels in the lane and may have a thousand claims under way, is never refused this way.

`Acquire` now always ends by asking after the claim, which costs one more round trip to the master and removes a branch.
