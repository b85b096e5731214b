# DNS said that a name had no records, though it always had a server

## How it showed

Found by independent testing of the real programs. A directory had a member throughout, and a leader that came and went.
About one resignation in four made the server give an authoritative answer with no records, which resolvers may cache.

## Cause

An answer was put together from two reads. If the listing had a leader and the leader's file had then gone, the answer was empty.
The members came from a second listing, which might have a leader. A directory that was deleted during the query was answered as if it were empty.

## Fix

Each answer rests on one read: the leader's file, or one listing that has no leader. If the file has gone, the server lists the directory again.
It does not wait for two listings to agree, so members that come and go cannot starve it. A directory that has gone is NXDOMAIN.

## Test

`TestAnAnswerIsAStateThatExisted`.

## Cost

A query that overlaps a resignation takes one more read. If a leader went between every two reads for a second, the answer would be SERVFAIL.
