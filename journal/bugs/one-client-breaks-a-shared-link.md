# One client could break the link that all of a proxy's clients share

## How it showed

Found by an independent review.

A caller with no rights and no session sent each server one frame, and stayed connected. No read or write of any
other client was answered for as long as it stayed.

## Cause

A proxy passes on the fields that it does not know. Two of them, harmless apart, were joined when the proxy encoded the
request again, and the master then took the batch for too many nested messages and closed the link. The proxy linked
again and repeated the request.

Reading the rest of what closes a link found four more ways for one tenant to do it:

- A request that an older proxy cannot judge, and that a newer master cannot decode.
- More than 131,072 acknowledgements with different ids, between two flushes of a proxy.
- Over 64 MiB of invalidations and renewals in one turn of the master, which went in one frame.
- Over 1 GiB queued for one link. Watchers are answered without credit, and each watcher of a file got a copy of its own
  by giving a different `after`.

## Fix

`pb/link.go` has all of it but the last line.

- If a batch does not decode, the replica looks at each request alone. It empties those that are at fault, and the
  master refuses them as `invalid`. This also protects the clients of older proxies.
- A proxy sends at most 16,384 acknowledgements in a batch, and a replica splits a batch of invalidations and renewals at 4 MiB.
- Once 64 MiB wait on a link, answers of over 4 KiB are replaced by `overloaded`. From 128 MiB, renewals of over 4 KiB carry a summary instead.
- The master ignores `after` in a read of a file.

To have the proxy drop unknown fields, and itself refuse a change that has any, was rejected. A copy of that change
might have taken effect through a newer proxy.

An independent review then found two gaps. Those renewals were at first left out, so a KeepAlive that the master had heard could go unanswered.
And the bound was for each link, so that the 32 or 64 proxies of a large cell could pass the 2 GiB at which a replica closes its connections
to other servers. With over 16 links, each now has an equal part of 1 GiB.

## Test

`FuzzWhatARelayAcceptsItsLinkAccepts`, `TestAChangeWithUnknownFieldsReachesTheMasterAsOneToRefuse` and
`TestAFloodOfAcknowledgementsFitsTheLink` in `core/relay`; `TestARequestThatDoesNotDecodeCostsOnlyItself` in `pb`;
`TestAFloodOfAnswersDoesNotCloseALink`, `TestFloodsOfAnswersOnManyLinksCloseNone` and `TestAFloodOfRenewalsDoesNotCloseALink` in `server/replica`.

## Cost

A batch with a bad request is decoded up to three times. While a link is 64 MiB behind, or 16 MiB with 64 proxies, everybody's large reads through it
are sent again. No format or protocol has changed.
