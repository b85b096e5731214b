# Bounds at the ports

## The problem

An independent review showed three ways to take a server's memory or time before any quota applied: HTTP/2 streams whose headers expand and whose
answers cannot leave, certificate chains that are slow to verify, and messages that are a hundred times larger once decoded, or a hundred thousand times with gzip.
Things were counted one by one, where they were counted at all, and nothing bounded the bytes of all connections together.

## The design

[limits](../internal/budget/README.md#the-ports) has the result. Only the chosen options were built; the others were rejected on reasoning.

| question | chosen | rejected |
|---|---|---|
| Who loses when a budget is full? | Whoever holds most (`fair.Pool`). | Giving each half of what is left, as before: thirteen addresses filled it, and one principal could never use all of it. |
| Which of its connections? | The largest, or else the newest. | The oldest: a crowd from one address would evict its own handshakes just before they finished. |
| Slow chains | 16 KiB for a stranger, and time shared by address (`fair.Lane`). | Verifying from the root down: package tls would then keep no verified chain in a ticket. |
| HTTP/2 streams | Charged when their first frame is read. | Charging in the handler: package http holds streams that no handler sees. |
| gzip | Refused. | Charging for its output, which needs a hook inside Connect. |

At first an address had one share of the strangers' places for both ports, so idle callers of the HTTP port kept out a proxy at the same address.
`TestCallersLeaveAReplicaDescriptorsOfItsOwn` caught that.

## Measurements

All are from `lab/security`, on a 32-core machine that other work kept at a load average of 60 to 150. Nothing was measured at full size.

| | before | after |
|---|---|---|
| allocated for one message of empty operations (`TestASmallMessageCostsAServerLittle`) | 111 to 198 MiB | under the test's 48 |
| held by a stranger's 32 connections (`TestAStrangerHoldsLittleMemory`) | 836 MiB | under the test's 96 |
| heap with 2 GiB of half-sent frames (`BenchmarkHalfSentFrames`) | 2,196 MiB | 1,052 MiB |
| a bystander's write of 256 KiB meanwhile | 32 ms | 28 ms |

`BenchmarkCrowd` sends 6,000 clients from one address at a proxy. Both programs ran at the same time, so that they met the same load. These are medians, with ranges.

| | runs, before and after | before | after |
|---|---|---|---|
| full handshakes: all in after, s | 6, 5 | 2.5 (1.6 to 15.7) | 2.4 (2.1 to 6.2) |
| resumed: all in after, s | 6, 6 | 2.6 (1.2 to 4.4) | 3.1 (1.5 to 4.6) |
| full: the proxy's CPU for a client, µs | 6, 5 | 981 | 1,177 |
| resumed: the same | 6, 6 | 754 | 887 |

We blamed the extra CPU on the lane, which looked at every waiter to find the next, and gave it a queue for each address. The runs after that were noisier still, and **showed no gain**:

| | runs of each | before | after |
|---|---|---|---|
| full handshakes: all in after, s | 5 | 6.5 (2.7 to 21.0) | 6.7 (3.2 to 22.7) |
| resumed: all in after, s | 4 | 2.4 (1.3 to 6.8) | 3.3 (1.2 to 8.0) |
| full: the proxy's CPU for a client, µs | 5 | 1,260 | 2,122 |
| resumed: the same | 4 | 608 | 875 |

So **we have not shown that a crowd starts as quickly as before**, and it probably costs more CPU. It needs a quiet machine and a profile. One untested guess is that an address
may now have 4,096 handshakes waiting, where it had 2,048, so that more are computed for clients that are about to give up. An idle client takes about 1 KiB more heap.

### On a quiet machine

`cd lab && go test ./security -run '^$' -bench Crowd -benchtime 1x`, alternately at `f1bc38a` and `65bd301`, on a 32-core AMD EPYC with little else running. Seconds until all 6,000 are in:

| | before | after |
|---|---|---|
| full handshakes | 1.14, 1.16, 1.23, 1.09, 1.30, 1.15 | **1.33, 1.48, 1.78, 1.40, 1.46, 1.33** |
| resumed | 0.73, 0.89, 0.80 | 0.76, 0.69, 0.70 |

So a crowd without tickets is about a fifth slower than before, and one with tickets no slower. The guess above was partly right: with 2,048 places for strangers full handshakes took 1.21 to 1.36 s, and with 1,024 they took 1.05 to 1.27.
But clients then made two or three attempts each, and resumed handshakes slowed to 0.74 to 0.95 s. We kept 4,096, since the crowd that follows a lost proxy has tickets.
