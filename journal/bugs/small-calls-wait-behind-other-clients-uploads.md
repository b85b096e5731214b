# Small calls wait at a proxy whose inbound link other clients have filled

## How it showed

The recorded check found it. With 256 kbit/s into one proxy, and every other server well, small calls waited 5.2 to 6.0 s, in 2 faults of 77. Nothing was lost.

## Cause

A proxy takes its link to be narrow only if the master's batches are slow to cross it. A trace of two such waits, of 5.4 and 7.5 s, showed almost no slow batches: the master's were small, and came late. The proxy answered its clients' pings, and never said that it was congested. We infer that clients' uploads filled the queue, and that TCP backed off.

## Fix

**This is open.** We had the proxy tell waiting clients as soon as it became congested, and not at their next ping. Calls still waited over 5 s, in 4 faults of about 130 on busy cores, so that was taken out again. To move clients whenever answers are late would set a whole fleet moving when the master is only busy. The kernel's figures for the connection's round trip could tell the two apart, and have not been tried.

## Test

`TestKnownIssueProxyWhoseMastersAnswersAreOnlyLateKeepsItsClients` is expected to fail.

## Cost

None.
