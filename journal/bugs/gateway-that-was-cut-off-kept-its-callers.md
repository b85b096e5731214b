# A gateway that was cut off kept its callers for 11 s

## How it showed

Independent testing of the real programs cut a follower off from its peers, and not from clients. A `Watch`, a `Poll` and a `GET` at its HTTP address said nothing for 11 s,
though four replicas were well (R30). A watcher cannot set a deadline of its own, because silence is what no news looks like. Go and Python watchers at the same follower had the change within 4 s.

## Cause

The proxy knew within a second that it was cut off, and told its clients to leave. But the gateway's own sessions are pinned to it, and the calls with a ticket did not heed that either.
So a request ended only with the server's `--timeout`, or with the lease of the gateway's session.

## Fix

Every request that needs the cell runs under `caller.UntilCutOff`, which cancels it once the server has been cut off for 2 s. The session then says, as for any cancellation, whether a change had been sent.
So the answer is 503 or `UNAVAILABLE` only if none was, and otherwise 504 or `UNKNOWN_OUTCOME`. `Frames` is left alone, since its client hears the proxy's advice.

The test is that of being cut off, and not that of having no master, as `/readyz` has. A server that reaches a majority waits through an election, since no other would do better.

Each request gets at least a second. To refuse at once would make a watcher spin during an outage, and would refuse requests just before the server connected again.
A caller loses that second at each further server that is cut off.

## A stalled disk then failed requests

With that fix, one sync that stalled for 4 s failed HTTP requests and watches, though no other server could have answered. Independent testing found it. A master that cannot commit gives no proxy credit for calls,
and a replica's proxy took that for a fault of its own link. With stalls of 5.5 s injected into the log's sync, the HTTP tests of `cmd/bastion` failed so, as did the `curl` examples of four pages.

Now the master sets `backlogged` in its reports once it has held its answers, or had no room for calls, for a second. `CutOffFor` leaves out the time between such reports of the present master. A server that stops hearing
those reports, or whose master serves others again, fails its requests 2 s later. Only HTTP requests heed this. Clients of the libraries, and `/readyz`, are told what they were before.

At first each such report began the count again. [Independent testing](../runs/testing-http-and-tls-fixes.md) showed that with syncs of 1.2 s a server that really was cut off then kept its callers for the whole timeout (`TestMomentsOfBacklogDoNotHideThatCallsAreStuck`).
In that case it now failed them within 8.4 s, about as long as the other servers took to answer theirs.

A pong cannot show that the calls have arrived, since it does not say which ping it answers. To spare only cells of one replica would not do, since all the disks of a larger one can stall together.

The tests of `cmd/bastion` had a second cause: their lease of 3 s, which such a stall rightly ends. Those HTTP tests in which no session is meant to end now have the default lease.

## Still open

A server whose link is only congested still keeps its callers, up to `--timeout`, since its calls are getting through. That breaks R30, and is among the README's known issues.
To fail those requests too has not been tried. One tenant's burst would leave others' writes in doubt. And a library stops moving a call after two moves, so that it finishes even if every link is narrow,
but a gateway cannot know how often its caller has moved. `TestKnownIssueCongestedServerKeepsItsHTTPCallers` is expected to fail. It shows in the proxy's core that nothing tells the gateway to end the request.

## Tests

`TestEveryRequestEndsAtAGatewayThatIsCutOff`, `TestARequestEndsOnlyWhenItsServerHasLongBeenCutOff` and `TestARequestThatIsCutOffKeepsItsOutcome`.
The last two fail if `UntilCutOff` only calls its function, and between them they catch six smaller faults in it.
For stalls, `TestMasterSaysThatItIsBackloggedOnlyWhileDisksStall` and `TestTheTimeThatTheMasterIsBackloggedIsNotTimeCutOff`.

After the fix `TestAWatchEndsRatherThanFallSilent` passed even if a watch ignored jeopardy, because its server was cut off too. Its server now never says that it is.

## Cost

While a majority of the replicas are down, requests fail after 1 to 2.3 s, where they used to wait for about 10.

A replica also counts as cut off while the oldest batch of calls that the master has yet to take is 2 s old, even if the master is taking others. [Independent testing](../runs/testing-gateway-and-python-fixes.md) showed two results, before masters said that they were backlogged:

- **A replica that is slow and busy fails requests, though its calls are getting through.** Every replica was slowed, with 30 to 300 ms added to each sync, and another principal's 1,000 to 2,000 clients wrote through one follower.
  In five runs of seven that follower failed requests: up to 13 polls, 10 writes and 4 KeepAlives in a run. Without the fix none failed in two runs, and the slowest took 4.0 s.
  The flood alone failed none, nor did the slowness alone. No session was lost, and other gateways served throughout. That the batch's age was the cause is from reading the code. It has not been run again.
- **One sync that stalls for 4 s fails every request and watch,** even in a cell of one replica, where there is no other server to try. They used to wait for `--timeout`. That is now so only under a master of an earlier release.

A change without a ticket that is ended in any of these ways has an unknown outcome, where a longer wait might have told.
