# Waits for locks stopped their principal's other calls

## How it showed

An independent stress test had 168,000 claims of one principal wait behind a proxy of 512 MiB. That principal's writes, locks and uncached reads there then hung for as long as it watched.

## Cause

Each `Await` is charged 268 bytes of the pool of unanswered requests until it is granted, so the waits took the principal's whole share. 32,768 on one connection did the same to that connection.

## Fix

A call that finds no room displaces its principal's oldest waits, for as long as those have over half of what it holds (`relay/lockwaits.go`). Their clients are told to ask again in a second,
which every release's do. A new wait displaces an old one too, so each reaches the master. A connection's waits are counted apart from its other calls.

A pool of their own did not fit the memory of a small proxy. Room kept back from waits would by itself have left the excess refused for ever, and so never told of a grant.
But waits that have yet to be sent cannot be displaced, and nor can long polls. So both also leave a 48th of the pool to other calls.

## Tests

`TestWaitsForLocksGiveWayToTheirPrincipalsCalls`, `TestWaitsThatCannotGiveWayLeaveTheirPrincipalRoomForCalls` and `TestAConnectionsWaitsForLocksLeaveItRoomForCalls`. When the stress test was run again, the other calls now took at most 24 ms.

## Cost

The excess is repeated for as long as it lasts: 6,600 calls a second for 4,000 waits too many. A grant can then be told a second late. Each wait has 64 bytes more that are not charged.
Watches' and feeds' long polls are not displaced, since they end by themselves. Waits past 32,768 on one connection are still refused until others end.
