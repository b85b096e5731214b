# Clients stayed with a proxy whose packets were rare

## How it showed

Found by independent testing of the real programs. One of two proxies had a link to the cell of 60 to 120 kbit/s. Its clients' calls waited for 8 to 11 s.
On a narrower or a wider link they left within about 4 s.

## Cause

[The first fix](clients-stay-with-a-narrow-proxy.md) counted the reports of a slow batch, and forgot one in every three rounds of pings. A report needs a packet, which at 100 kbit/s takes more than two rounds.
So the count rose slowly or not at all. Yet there were enough reports to keep the link from being taken for dead.

## Fix

A report counts for all the time since the last, if that was at most 0.4 s ago. So the evidence takes a second at any such rate.

## Test

`TestAProxyIsCongestedThoughItsPacketsAreRare`.

## Cost

A proxy may call itself congested if its calls have waited for 2 s, and it or the master stalls in the middle of a batch every 0.4 s. A call still moves at most twice for that.
