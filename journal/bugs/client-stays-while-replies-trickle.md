# A client stays with a proxy whose replies trickle in

## How it showed

Found by the recorded check, in seed 95305 of its extended form. A proxy could send only 1 Mbit/s. One session, with a lease of 30 s and large reads of its own,
waited 8.3 s for a small file, though two other proxies were well. That fault was drawn four times, and broke a promise once.

## Cause

By reading, and not traced: the bytes of a large frame count as an answer for as long as the lease allows, so the client looks for no other server. The test shows that the session does behave so.

## Fix

This bug is open, and no fix has been tried.

## Test

`TestKnownIssueClientStaysWithAProxyWhoseRepliesTrickle` is expected to fail.

## Cost

None yet.
