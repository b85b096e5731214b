# A check of barriers, revocations, stepped clocks and restorations

An independent test of the real programs, on three cores of a busy machine. Most cells had three replicas and a proxy.

## Barriers

Parties in Go and Python recorded each call. Their timeouts were from 20 ms to a minute, and they retried on the same client or a new one. Parties were killed, or paused until their sessions ended. Masters and the proxy were killed, and replicas frozen.
A checker asked that each return follow a moment at which enough names were in calls of that round or a later one, and that nobody be left behind in 20 s of calm. Its control asks for one more party than the barrier does.

| barrier | calls | rounds | wrong | wrong by the control | longest calm round |
|---|---|---|---|---|---|
| 5 of 5 | 1,484 | 210 | 0 | 210 | 1.8 s |
| 4 of 7 | 3,270 | 404 | 0 | 327 | 1.3 s |
| 3 names, in 6 processes | 2,445 | 339 | 0 | 339 | 1.3 s |
| 1 of 2 | 475 | 237 | 0 | 237 | 1.3 s |
| 3, with 2 names in 4 processes | 51 | 0 | 0 | | |
| 100 of 100 | 17,257 | 90 | 0 | 90 | 2.2 s |
| 30 of 50 | 23,193 | 342 | 0 | 0, so this row shows only progress | 0.7 s |

## A step of the wall clock

Eighteen kinds of job had their own process's wall clock stepped as their proxy froze, for 4 s and for 30 s. They forked, left daemons, used job control and nested locks. Their holders were signalled, stopped or killed.
After a step of ten minutes each last wrote within 3 s, and went on if the cell answered in time. One that was continued from outside was killed. None wrote after its rival had the lock, though no rival got it before the proxy woke.

## A cell, its restoration and a copy

All three served at once, out of each other's reach. Go, Python, the command and a proxy were each given 14 kinds of list, in several orders, with dead, dark and hung addresses. Six were repeated with the restoration 200 ms away.
The Go client of `1c4515cb` often took the old cell. To replace a copy left the first cell alone.

| median `Dial` in Go, in ms | `1c4515cb` | now |
|---|---|---|
| three replicas | 1.8 | 1.8 |
| and an address that refuses | 2.6 | 2.4 |
| one of them dead | 2.0 | 2.1 |
| one of them frozen | 4.4 | 1,004 |
| and an unlisted address that drops packets | 2.8 | 1,004 |

The last two are the price of [never picking by chance](../replace-or-copy.md): nothing tells them from a slow restoration.
One `Dial` beside a dead replica took 2.5 s, for no known reason. In 1,200 more the slowest took 15 ms.

## The runbook

It upgraded and restored a cell with an edited unit, a drop-in, and an indented file of settings behind a link. A stand-in played systemd. Each kept its lines, and a restore was refused, with the cell still serving, while the drop-in set `BASTION_DATA`.
`config edit` was given 18 spellings of a file. It changed 16 rightly, and refused one with an empty value and one with a repeated key.

## What was found

| | |
|---|---|
| An upgrade trusted again an intermediate that a short number had revoked | [mended](../revoked-and-lists.md) |
| `9, 10, 11` and `5 to 7` in `revoked` were half read; Go and Python folded letters differently | mended |
| A cell in the clear could no longer grant anything to `team/a` | mended |
| Twelve dead addresses in a list made a caller pick the old cell by chance | [mended](../replace-or-copy.md) |
| Proxies that stopped just before their master died stayed missing, in 3 of 4 trials | [mended](../inventory.md) |
| `retire` stopped at an address that it had already retired | mended |
| A misspelt issuer revokes nothing | only logged: [why](../revoked-and-lists.md) |
| A short number in decimal is read as hex, as documented | left: to take both would revoke others |
