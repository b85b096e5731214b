# TLS: what it costs, and a crowd of handshakes

All figures are from 16 cores of a virtual Xeon that other work was keeping busy (load average 17 to 60). Compare rows, and
trust no absolute number. Nothing here was measured at full size.

## Keys and key exchange

`go test ./internal/net/trust -run - -bench Handshake -benchtime 1000x -count 3 -cpu 2`: the median of the server's time, in µs.

| key | exchange | full | resumed | bytes, full / resumed |
|---|---|---|---|---|
| **P-256** | **X25519** | 511 | 261 | 1,518 / 2,107 |
| P-256 | X25519 + ML-KEM | 647 | 383 | 3,790 / 4,377 |
| Ed25519 | X25519 | 459 | 245 | 1,374 / 1,845 |
| Ed25519 | X25519 + ML-KEM | 586 | 413 | 3,646 / 4,117 |

Ed25519 saves a tenth, and browsers, which must show a certificate to the status page, do not take it. ML-KEM, Go's default,
adds 47% to a resumed handshake, so the client library does not offer it; servers accept it, and use it among themselves.
Resumption halves the work and no more, since Go always makes a fresh key exchange.

An idle client of a proxy, among 6,000, takes 11 to 12 KiB of heap and 4.6 KiB of stack in TLS, against 2.3 and 4.0 in the clear
(`/debug/pprof/heap?gc=1&debug=1`, before and after). That is about 140 MiB more for 15,000.

## Pacing

A lost proxy's clients all arrive at once. In `lab/security`, `go test -run - -bench Crowd/resumed=true -benchtime 1x -cpu 16`
sends 6,000 at one proxy while another process pings it. `GOMAXPROCS=2` made the proxy small. Four runs of each, in turn:

| | slowest ping, ms: full | resumed | all in after, s: full | resumed |
|---|---|---|---|---|
| no pacing | 487 to 700 | 231 to 476 | 3.3 to 7.1 | 1.0 to 2.8 |
| a rate: 1,000 a second for each thread | 290 to 892 | 294 to 332 | 6.6 to 16.2 | 4.4 to 9.8 |
| **a bound on those that compute at once** | 149 to 258 | 104 to 190 | 2.7 to 8.6 | 2.0 to 3.1 |

**The rate was our first design, and it failed.** We chose it because a plain semaphore lets a caller who stalls hold a place.
But a rate assumes that the threads have the cores. When they do not, more is admitted than gets done; and most of the crowd was
turned away at once, and came back at once: 7 to 19 attempts each. A bound needs no guess at the machine's speed, and the stalling
caller is answered by giving up the place at each read. It does let a resumed crowd in more slowly than no pacing. With the
default 8 threads and full handshakes, the slowest ping was 13 and 20 ms in two runs, and all were in after 1.4 and 1.6 s.

## Tickets

Keys could come from the master, or be derived from a secret that the servers are given. Deriving needs no protocol, and works
while there is no master. Its price is that whoever has the secret can forge a ticket in any name, so a proxy could have become
a replica. Hence a resumed connection is only a client's, and revoking a server makes a new secret.
That was not enough: see [revocation.md](revocation.md).

## Certificates

- **No host names.** Clients learn addresses from the cell, so a name would prove nothing that the cell and role do not. They
  are in servers' certificates only for curl and browsers.
- **A restored cell must have a new name**, which would have voided 40,000 machines' certificates in the middle of a disaster.
  So those of `prod` are good for `prod.1`.
- **Connections last for weeks**, so a check at the handshake would make expiry and revocation mean little. A server reviews
  its connections twice a second. Those of one batch of certificates therefore end together, as one more crowd.
- **Revocation is a plain list**, not a signed CRL. It travels with `ca.crt`, and whoever can change the one can change the other.
- **`/metrics` needs a certificate**, of any role. Prometheus can show one; a load balancer's prober often cannot.

## Can the attacks' tests fail?

We broke eleven checks, one at a time: a replica's name in the hello, in a message and in an answer; the administrator's role on
each port; the certificate overruling the hello; resumption; the cell; a server's role; the session's token; and the ACL when a
proxy has the bytes. `lab/security` caught each; that of the server's role only by running out of time.

## The main job

`bastion-lab run lab/workloads/tallowmere.yaml --tls` at `cb91b5c`, once, between runs in the clear, on a 32-core Xeon virtual machine whose
[host was slow](../docs/performance.md). None lost a session or broke a promise.

| | worst second, ms | the same, at the faults | steady p99, ms | servers' CPU, s |
|---|---|---|---|---|
| in the clear, three runs | 307, 900, 768 | 307, 332, 318 | 29, 50, 32 | 627, 631, 619 |
| `--tls` | 1,920 | 403 | 361 | 689 |

**That misses the 1.25 times that we want.** In the clear the caches were barely full when the warm-up ended, and in TLS they took 9 s longer.
One more pair at `17ca9f0`, with the host quieter, had no such overrun: 279 ms against 267, and **a steady p99 of 25.8 against 10.5**, with
599 s of CPU against 488. We have not yet profiled that. An earlier pair at scale 0.05, on a busy machine, gave 224 against 230 ms, and 12.9 against 40.5.

**Then we profiled it, and the cipher was not the cost**: sealing and opening are 2 to 3% of a proxy's CPU. But its live heap is 200 MiB in TLS, against 75, and its garbage was
capped at 64 MiB. So it collected every 3.5 s for 35 ms, where in the clear it does every 6 s for 15. A proxy may now keep as much garbage as it has live heap, which in TLS costs it
about 150 MiB more. Three runs at `d048c27`, between runs in the clear, had a steady p99 of 9.9, 6.8 and 6.9 ms, against a median of 6.9. Much else had changed too
([stalls.md](stalls.md)), and we did not measure this change alone.

## A new operator's trial

Somebody who had not read the code followed [the runbook](../docs/runbook.md) at `3c308c3`, on eight virtual machines of one core: five
replicas, a spare, a proxy and a client. They had no systemd, so each unit's `ExecStart` was run as its user, and **the units themselves
were not tried**. Nor was ssh: each `on` step was run on its machine by other means, and the five replicas were installed at once.

From making the certificates to the last check took 58 s, and no step failed. That leaves out the reading and the typing, so it does not
show that a person needs only ten minutes; it shows that the machines take almost none of them.

| | |
|---|---|
| install, to `/readyz` | 1 s, which is one retry of curl; the same for the proxy |
| upgrade (a restart with the same program) | stopped in 60 ms, ready in 1.1 s, and able to take two more failures by then |
| `member add`, `member remove` | 0.15 s, 0.10 s |
| a client that held a lock, and wrote 120 times, through both | kept it; nothing failed; the slowest `bastion put` took 70 ms |
| the status page and `/metrics` | right with a certificate, and a sentence that says what to do without one, or without TLS |
| the revoked replica's certificate | refused |

Four things tripped, and are mended. `ready` printed curl's "Failed to connect" on its way to success, every time. The runbook did not say
how to see the status page or the metrics. A healthy proxy's log was empty, and no server's said where it listened. A change of members was
logged as a Go value, with a bare `false` for each.
