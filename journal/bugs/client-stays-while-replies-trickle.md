# A client stays with a proxy whose replies trickle in

## How it showed

Found by the recorded check, in seed 95305 of its extended form. A proxy could send only 1 Mbit/s. One session, with a lease of 30 s and large reads of its own,
waited 8.3 s for a small file, though two other proxies were well. That fault was drawn four times, and broke a promise once.

## Cause

The bytes of a large frame count as an answer for as long as the lease allows, so the client looks for no other server.

## Fix

This bug is open. One fix was made, and undone.

A client cannot tell whose end of the link is narrow, except by trying. So once a call had waited for 2 s while bytes trickled, it looked for another server. After two moves that did not help, it stayed.
With the real programs and 1 Mbit/s out of the proxy, the longest small read fell from 8.7 s to 2.0 s.

Independent testing then tried a client whose own link is narrow. Each move threw away 2 s of progress and a handshake. Every command is a new session, so trying again did not help.
These are a `get` and a `put` of 250 KB, three of each, with default flags and a round trip of 20 ms:

| the client's link, and its queue | without the fix | with it |
|---|---|---|
| 500 kbit/s, 200 ms | all took 4.3 s | 2 timed out, and the rest took about 10 s |
| 500 kbit/s, 1 s, TLS | all took 4.4 s | all timed out |
| 350 kbit/s, 200 ms | all took 6.1 s | 4 timed out |

Python's reads suffered likewise. That is worse than the bug, because it needs no fault in the cell.

It has not been tried to move only when a call waits behind another, or to stay when the frame on its way will soon be whole.

## Test

`TestKnownIssueClientStaysWithAProxyWhoseRepliesTrickle` is expected to fail. `TestAClientStaysWhileAFrameIsSlowlyOnItsWay` forbids what the undone fix did.

## Cost

None.
