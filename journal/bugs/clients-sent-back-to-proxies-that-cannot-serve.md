# Clients were sent back to proxies that could not serve them

## How it showed

Found by an independent review.

The links of all three proxies began to drop large packets, beside five healthy replicas. Writes waited for up to 41 s, and between 18 and 133 of 630 sessions were lost.

## Cause

The clients did reach the replicas. But a proxy that was cut off by its failed links still announced itself as ready, so the replicas sent them straight back.
And once its clients had left, a proxy sent only small packets, so that its links worked and it really did seem well.

## Fix

A proxy that is cut off announces that it has no master, and fails `/readyz`. After two failed links it begins each new one with a ping of 9,000 bytes, which the replica answers
with as many, so it recovers only when large packets pass both ways. A client does not move to a proxy whose welcome says that it has no master.
In the same case writes now wait 2.1 s, once, and no session is lost.

A proxy counts failed links for each master. So after a failover such a proxy is ready again until it next carries something large, and the clients that came meanwhile wait once more.

## Test

`TestAProxyWhoseLinksKeepFailingIsNotReadyUntilALargePingPasses`, `TestAPongIsPaddedLikeItsPing` and `TestAClientDoesNotMoveToAProxyThatHasNoMaster`.

## Cost

`Uplink` and `Downlink` have a new field, `padding`. An older replica ignores it and answers with a small pong, so with such a master only the way there is tested.
While the fault lasts the proxy makes a few connections a second, even with no clients.
