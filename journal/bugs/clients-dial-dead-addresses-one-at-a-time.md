# Clients dialled dead addresses one at a time, and lost their sessions

## How it showed

Found by an independent review.

The machines of six proxies vanished beside five healthy replicas. Writes waited for up to 57 s, and 45 of 120 sessions were lost. A client machine that was cut off from three proxies lost 33 of 48 sessions.

## Cause

A client waited for each address in turn, with a timeout that grew to 8 s. It tried the replicas last, and went through all the addresses that it had been given again after each one that it had learned.
Its search for another server, while it still had a connection, covered only three addresses.

## Fix

`race.go` begins another connection every 100 ms while the earlier ones are silent, and lets only the first that is made go on to a handshake. After two silent addresses the replicas come next.
A refusal is not a silence, so stopping some proxies sends nobody to the replicas. Connections and handshakes have separate timeouts, and that for handshakes grows only after three have timed out.
Searches and moves use the same race, and a search that is prompted by a silent proxy now covers every address. This replaces the earlier polling of the given addresses beside a slow dial.

A first version tried a given address again as soon as the handshake timeout began to grow. With every proxy and two replicas hung, that took 5.5 s.

An independent review then found that a client never reached an address that takes over a second to connect to, if another address accepts connections and hangs up.
The second was retried every second while the first was still connecting, and ended it each time. A retry now wins only once its handshake has succeeded.

## Test

`TestClientFindsTheOneServerThatItCanReach`, `TestClientPassesHungProxiesAndAHungMinority` and `TestClientSoonFindsTheFewServersThatReturnAfterAnOutage`.
`TestClientPrefersAProxyThatAnswers` and `TestSlowClientConnectsWithOneHandshakeAtATime` guard what the fix must not break.
The review added `TestSlowAddressIsReachedBesideOneThatHangsUp` and `TestFailingRacesLeaveNothingOpenAndEndInTheRefusal`.

## Cost

A client that is cut off has a socket open for each of its addresses, and not one. A client that is more than 100 ms from its servers opens some connections that it closes unused.
A client whose handshakes take over a second needs three more attempts before it is allowed longer.
