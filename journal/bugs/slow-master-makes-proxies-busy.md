# A slow master made every proxy say that it was busy

## How it showed

Found by earlier work on the project, which listed it as a limit.

It was suspected from reading, and then shown with the cores alone: if the master stalled for a second and a proxy hung just afterwards,
its clients left it after 6.2 s, where P10 allows 5.

## Cause

Clients whose KeepAlives go unanswered ping their proxy. The proxy took many pings for a sign that its own link was full, and told its clients to wait 4 s longer.

## Fix

Pings do not count while the master has answered no KeepAlive for 200 ms (`relay/busy.go`). A proxy of an earlier release still counts them.

## Test

`TestClientsLeaveAProxyThatHangsJustAfterTheMasterStalled`.

## Cost

A proxy whose link is so full that no renewal reaches it does not say that it is busy until one does.
