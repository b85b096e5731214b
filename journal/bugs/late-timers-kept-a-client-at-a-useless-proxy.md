# Late timers kept a client at a proxy that renewed nothing

## How it showed

An independent review found that a client whose every timer is a second late never leaves a proxy that answers pings and renews nothing. It loses its session beside a healthy cell.
The same review noted that a first dial has one second, however slow the client is.

## Cause

A late timer gives the proxy another 1.5 s, since a starved client renews sooner where it is. Each late timer did so again.

## Fix

A renewal cannot be overtaken by a later pong. So once the proxy has answered a ping, and another that was sent 1.5 s after that answer, the delay is not the client's, and late timers stop counting.
The Python client does the same. The timeouts of dials [already grow](clients-dial-dead-addresses-one-at-a-time.md); those of a search do not, but a search keeps its connection meanwhile.

## Test

`TestAClientWhoseEveryTimerIsLateLeavesAProxyThatRenewsNothing` and `test_a_client_whose_every_timer_is_late_leaves_a_proxy_that_renews_nothing`.
`TestSlowClientConnectsWithOneHandshakeAtATime` covers the dials.

## Cost

While the master is absent or very slow, a starved client now tries a new connection as a prompt one does.
