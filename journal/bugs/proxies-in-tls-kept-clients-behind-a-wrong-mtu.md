# In TLS, a proxy whose link dropped large packets kept its clients

## How it showed

Found by independent testing of the real programs. Two proxies of three dropped packets of over 576 bytes, one in each direction.
In TLS, calls waited for up to 12 s, which was the whole fault. In the clear they waited for 2.7 s at most.

## Cause

A proxy counted as cut off once five links to the master had each been replaced by another. In TLS no handshake passed, so no link was ever replaced.
The old links to the followers carry little and went on working, so the proxy also heard a majority.
Clients left only by their own timers, which double with each move, and went from one bad proxy to the other.

## Fix

A proxy also counts as cut off once no link or tunnel to a replica has answered for a second, while a follower that it hears has that replica for its master.
That holds whatever keeps the new connections from being made. Followers give up a master that is really silent within 400 ms.

At first any reply began that second again. But the master goes on answering long polls from before the fault, so a proxy that could not send seemed well now and then.
The longest wait was 3.9 s, and 6.6 s on overloaded cores. Now only a pong, a renewal or credit begins it again, and the proxy stays cut off until one comes.

## Test

`TestAProxyThatCanMakeNoNewLinkSendsItsClientsAway`, `TestLateRepliesDoNotHideThatNothingGetsToTheMaster`, and `TestClientsLeaveAProxyWhoseLinkPassesOnlySmallPacketsInTLS` with real processes.

In `TestAProxyWhoseMasterAloneIsSilentIsNotCutOff` the followers used to name a paused master for ever, which a proxy cannot tell from this fault. They now give it up after 800 ms.

## Cost

If the election timeout is set to over a second, a hung master makes every proxy count as cut off until the followers give it up.
No proxy then finds another that has a master, so none sends its clients away unasked, but clients that are waiting search.
