# A far caller made two handshakes in a row

- **Found by** an independent test of [the roll call](../roll-call.md), before any release had it. Two scenarios had shown it, and their limits had been raised past 5 s.
- **How it showed.** In TLS, with a round trip of 0.9 s and no fault, `get` took 6.2 s, against 4.5 s with 0.8's program (P10).
- **Cause.** The roll call began only at the first answer.
- **Fix.** `headstart.go`: a new caller that has had no answer for 0.25 s greets the rest of a list of up to seven at once. If its connection alone took that long, it does so for up to nine, or for a fleet's sample.
  To greet them all from the start would lose TLS's resumption at every near login. To go by a slow handshake in a long list would triple a crowded fleet's work just when it has too much.
- **Tests.** The scenarios "a very far client that is new" (3.4 s again) and the four after it, and "a new client reaches slow servers beside hung ones" (3.51 s; it was 4.3 before the roll call).
- **In Java** a login and a first read took 7.4 s. A new client now greets all at once, and they take 6.4 s (`testOtherServersAreGreetedBeforeTheFirstAnswer`). With 0.8's library it was 5.5 s.
  The rest is the greeting's own round trip. A later session's greetings still follow the first.
- **Cost.** A slow caller's handshakes are all full ones. With four to seven proxies it greets them all, and not three.
- **Left.** With over seven servers, behind a tunnel that takes connections at once, the handshakes are still in a row. So are some of those of a long list that mixes replicas and proxies.
