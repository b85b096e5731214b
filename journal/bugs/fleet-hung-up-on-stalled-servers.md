# A fleet hung up on servers that were only stalled

## How it showed

Found by an independent test under overload. Every server stalled for 1 s at a time, for 35 s, under 8,000 clients in TLS. Up to 57% lost their sessions after the stalls had ended.

## Cause

A client closed its connection once a KeepAlive had gone unanswered for 9 s at most. So afterwards each needed a handshake, of which the servers made about 600 a second.
On the machine of this fix the last client was back after 15 and 17 s, just in time. After stalls of 45 s, 2,192 sessions were lost.

## Fix

In Go and in Python, an open session now dials when it used to hang up, and keeps its connection until it has another or is renewed. The last client was then back after 3 s.
It still hangs up on a large frame that is in the way. It also does if its process has no descriptor to spare, which [Python at first did not](python-kept-a-dead-connection-with-no-spare-descriptor.md).

## Test

`TestASessionKeepsItsConnectionThroughAStallWhileItDialsAnother`, its twin in Python, and `TestASessionWhoseRenewalIsOverdueMayAlwaysDial`.

## Cost

Two sockets for each client during an outage. A change that is sent on the silent connection, and times out, has an unknown outcome where it might have been known not to have been sent.

## Still open

A process with no descriptor to spare must hang up in order to dial (`TestKnownIssueSessionWithNoSpareSocketHangsUpOnAStalledServer`).

With this fix and [the next](servers-handshakes-waited-behind-clients.md), servers that ran for 10% of 70 s lost no session. For 4% of 80 s they lost 3,248 of 8,000, and the rest were back 2 s after the end.
Each is one run. We did not find out whether renewals alone would have fitted in that time. But clients go on dialling, since a starved cell looks to them like a proxy that is stuck,
which they must leave (`TestKnownIssueSessionDialsStarvedServersThoughItsProxyAnswers`). Servers that put off clients' handshakes while their own renewals are late were not tried.

A later run on a busier machine measured the most that clients could gain. With servers that ran for 4% of 80 s, three runs lost all 8,000 sessions.
A client that never dialled while it had a connection lost 1,420, in one run. So dialling does much of the harm, but no rule for clients would end it, and that client would never leave a hung proxy. It was not kept.
The original case, of 35 s, lost no session.
