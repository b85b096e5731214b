# Replicas that were 400 ms apart never connected in TLS

## How it showed

Found by an independent review.

A cell with round trips of 400 ms served on the connections that it had. Once its replicas had been restarted, it never served again.

## Cause

A call between servers had 1 s for its three round trips.

## Fix

It has 5 s, of which TCP's own handshake may take 2 s. TCP sends its second SYN after 1 s, so a partition's end is found as soon as before.
Proxies, tunnels and operators' commands have the same limits.

## Test

`TestCallAllowsForThreeLongRoundTrips`.

## Cost

A call on a replica that accepts connections and does not answer fails after 5 s, and not after 1 s.
