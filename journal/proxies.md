# Spreading clients over proxies

## The problem

A client knew only the addresses that it was given, and the replicas. A proxy that was added, or came back, stayed empty, so
each loss left the others fuller, and the lab had to start spare proxies to make up for it.

## Who decides

- **Each client, from a list with counts.** At a million clients and 100 proxies that is some 2 KB for each client to keep, and to
  be sent again whenever the counts matter. And all would choose the same emptiest proxy. Not built.
- **The master.** It would be one more job for the busiest loop, and none would be done during a failover. Not built.
- **Each proxy, from a roster that all share.** Chosen. A client hears six addresses when it connects, and one more frame only
  if it is to move. The roster is not in the log: every replica hears from every proxy anyway, and a wrong roster costs only time.

## Make before break

A proxy cannot know what a client can reach, so it only asks. The client dials in the background, checks that whoever answers
advertises the address that it dialed, and only then hangs up. That one rule covers NAT, firewalls, a stale roster, and a proxy that
hung a moment ago. Draining is the same request, with anywhere else as the answer.

## A wrong first draft

It compared a proxy's own count, which is fresh, with the roster's counts of the others, which are up to 1.5 s old. While a fleet
is arriving every proxy then thinks itself the fullest, and passes its clients on. This was seen on paper, before any run. A proxy
now uses the lesser of its present count and the one in the roster; `TestNobodyMovesWhileAFleetArrivesEvenly` holds it to that.

## On real processes

9,000 clients on three proxies, with 500 writes a second to files that they cache; one run, on a shared 32-core virtual machine.
One proxy was killed, and started again 3 s later. The worst second's p99 of writes was 42 ms. `bastion status` then showed, 2 s apart,
619, 1,545, 2,111, 2,462, 2,667, 2,821 and 2,861 clients on it, and there it stayed: 4.6% under the mean, with no overshoot.
Later it was paused. No call failed, and the slowest read took 1,260 ms, but the slowest write took 3,179 ms: see below.

## What was not done: 2 s for an idle client

The aim is to leave a hung proxy within 2 s. A client that sends anything does so in 1.2 s. An idle one sends a KeepAlive every 2 s,
so it can take 3.2 s. To make that 2 s, it would have to speak every 0.8 s: two and a half times the frames that are already the
proxies' main cost. TCP's own keepalives do not help, since the kernel answers them for a stopped process. We kept the traffic as it was,
and [later](lapse.md#leaving-a-hung-proxy) made it a choice.

## Fault tests

Tests that aim a client at one process would have meant something else once it could wander off to a proxy. They use `Sticky`,
which is what every client did before. Workloads use the default, so moves there are under the checker. So, since
[a review](test-review.md), do half of torture's clients, and all in `TestLoadOfFleetThroughMovesBetweenProxies`.
