# A link between replicas that had healed stayed stuck

## How it showed

Found by an independent review.

For 56 s the link to two followers dropped large packets. It was mended, and 3 s later the other two followers died. Writes waited for 49 s.

## Cause

A replica dialled again only when it heard nothing, and the small heartbeats still came back. What it had sent waited for TCP's next retry, which by then was a minute away.

## Fix

Connections between replicas have a `TCP_USER_TIMEOUT` of 4 s. Any acknowledgement restarts it, so a narrow link that advances is kept.

## Test

`TestMeshDialsAgainWhenWhatItSendsIsStuck`, which drops large packets with a socket filter.

## Cost

A connection to a replica that reads nothing for 4 s is dialled again. It works only on Linux.
