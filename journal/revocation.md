# Making revocation final

## The problem

Every server holds the secret that seals TLS session tickets, so that a client can resume its session at any proxy ([tls.md](tls.md)).
A resumed handshake checks no signature. An independent review used a proxy's `ticket.key` to forge a ticket for a made-up administrator,
and showed three things on a running cell:

1. The forger got an administrator's session. Our rule had been that a resumed connection may use only the clients' protocol, but administrators use that too.
2. The connection outlived the proxy's revocation. Open connections were reviewed against the certificate in the ticket, and a made-up certificate is on no list.
3. The key of a proxy that had expired worked for good, since only a revocation replaced the secret.

## Options

Only the chosen design was built. The others were rejected on the figures in [tls.md](tls.md), or on reasoning.

| option | verdict |
|---|---|
| Do not resume | It is the simplest, and mends all three. But a full handshake costs a server 511 µs against 261, just when a proxy has been lost. |
| Have each server sign its tickets | A ticket would be as good as its issuer's certificate. But each resumption would verify one signature and make another, which is much of what it saves. |
| Replace the secret whenever a server's certificate is issued | Adding a proxy would void every ticket, and a proxy that expires between renewals would keep its power. |
| **Only clients resume; a resumed connection ends with its secret; a secret ends before its certificate** | Chosen. It adds no public-key operation to a handshake. |

The daily keys are a hash chain that runs backward in time. The authority keeps the chain's far end, and gives each server the key of a day
ten days before its certificate expires. From that the server computes every earlier key and no later one. So servers whose certificates
expire on different days agree on today's key, and a renewal disturbs no ticket.

A connection that was forged before the expiry must end too, so a resumed connection lasts between one and two days. The time is random so that clients
that arrived together do not return together. For 90,000 clients that is about 0.7 resumed handshakes a second.

There are two other costs. Revoking a server, as when a replica is replaced, makes the resumed clients of each proxy connect again with full handshakes,
which is the first row below. And a server whose certificate has less than ten days left resumes no session.

## Measurements

`BenchmarkCrowd` in `lab/security` sends 6,000 clients at one proxy. It ran with `GOMAXPROCS=4`, alternately before and after, on 32 cores with a load average of 28 to 75.
These are medians, with ranges. Nothing was measured at full size.

| | runs of each | before | after |
|---|---|---|---|
| full handshakes: all in after, s | 5 | 3.26 (2.42 to 18.6) | 3.23 (2.50 to 3.44) |
| resumed: all in after, s | 11 | 2.18 (1.68 to 2.66) | 2.29 (1.46 to 4.03) |
| full handshakes: slowest ping, ms | 5 | 30 (19 to 51) | 30 (27 to 33) |
| resumed: slowest ping, ms | 11 | 20 (16 to 54) | 22 (16 to 40) |

That is too noisy to show a few percent, so we also took the CPU time of both ends, over 1,500 connections to a `trust` listener in one process.
Seven runs of each, always in the same order, suggested that resumption had become 6% dearer. Thirty, in random order, did not:

| CPU for one connection, µs | before | after |
|---|---|---|
| full | 1,044 | 1,038 |
| resumed | 598 | 584 |

## A proxy's own key

That left a proxy's `tls.key`, which could make an administrator until the certificate was revoked. The proxy fills in `Open.principal`, computes
session tokens, and decides who may ask an operator's questions, and the master believed it. Only the last of these options was built.

| option | verdict |
|---|---|
| The administrator signs its `Open` | The proxy that carries a session can send any request in it. |
| Keep administrators' tokens secret | The master repeats its invalidations, with their tokens, to each new link. |
| A proxy treats an administrator as the client of that name | The same certificate would have other rights, and another token, depending on where it had been sent. |
| **An administrator's session never passes through a proxy** | Chosen. |

A replica knows whether a link was made with a proxy's certificate, and has the master strip each of its batches of all that is an administrator's
(`master/admin.go`). It is one function in front of `Receive`, and not a check in each handler, so the master keeps no flag for a link. It comes before
the log, so no entry changes its meaning. It still waits for cell version 2, since an older proxy may be carrying an administrator's session that holds locks.

A proxy refuses an administrator's hello as `OVERLOADED`, which is not the truth, but is the one code on which clients of every release learn the
replicas' addresses from the refusal and go on. We had also meant a replica to stop asking administrators to move to a proxy. That was not needed,
since a client leaves a connection only when it has the next.

The price is that administrators must be able to reach the replicas, and cannot use a proxy's gateway or its status page's data. In TLS the master also looks up
each call's session twice; we did not measure that. A stolen proxy is still any client.
