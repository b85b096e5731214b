# Testing the Python client's fixes, and the vote on which cell is meant

Independent testing of the real programs at `3ca759d3`, aimed at the commits to `clients/python` since `847fe015`, at `367b03a0`, and at the TLS half of `40db3a83`. It found no lost data, and no fault in the Python client's new way of dialling or resigning.

## Finds

1. **After an outage the vote holds a new Go client for up to 20 s,** if half of its addresses are still silent. The commit before the vote took at most 1.8 s. By reading, the time that its first attempt spent in the outage is taken for distance, and doubled.
2. **A proxy that starts in an outage joins up to 10 s after it,** beside two frozen replicas, and up to 8 s if it is given all five. `847fe015` took 2 s. It greets one address at a time, and allows each 4 s.
3. **One near stray wins against three well members whose greeting takes 1.2 s.** Every command read the other cell's data, and the proxy joined that cell. Python chose rightly. At 0.7 s all did.
4. **A Go client keeps the name of a stray that has joined no cell,** so a quarter of commands refused their own cell. Only Python had been mended.
5. With round trips of 300 ms, and two of three given names frozen, a start takes 5 to 7 s. And until its vote ends, a proxy can show a stray's status as healthy.

## What held

- **Starts:** about 30 runs, each of 50 to 130 new commands, Python clients and proxies, with up to seven lists of addresses. With no outage and short round trips, a minority that was frozen or dropping packets cost at most 4.5 s. After outages Python took at most 5.0 s, and a minority that was dead cost about 1 s. One run that was starved of processors by its own script showed 5.1 s, and was repeated with that put right.
- **A stray with a master beside five members:** 60 reads in Go, 60 in Python, 60 backups, 36 handovers and the removals of members all went to the right cell.
- **Python 3.10 to 3.13, 3.12 after its main thread has returned, eventlet and gevent,** in TLS and by host name: 14 leaders kept their guards while replicas froze two at a time, waited at most 1.5 s, and leaked no descriptor. About 270 forked children each made a client of their own.
- **The lease:** ten holders with 15 addresses that stall handshakes, four of them with busy threads, were cut off. Each stopped claiming its lock and serving its cache before a rival had the lock or its write returned. With 4 or 8 busy threads no session went into jeopardy as servers froze. The longest waits were 3.7 and 5.2 s, against 2.4 and 5.8 with `847fe015`.
- **Resigning** worked over a quota of writes, at the limit of threads, and after ten kinds of odd address. The scripts of the earlier finds about resigning, hung dials, revocation and tooz's `stop` now pass.
- **Padded chains:** seven kinds and a plain one, each with 200 full and 200 resumed connections, kept at most 22.4 KiB each. A revocation closed all of them, and refused new handshakes and tickets.

## Changes to existing tests

These were judged by reading. The Python mutants were run, and the test of them passes.

| change | as strict? |
|---|---|
| The proxy's case "a member has a master beside a stray" wants no cell, where it wanted the member's | **No: it is reversed.** It gives up availability for safety, which the journal and the README record. Five cases were added. |
| Slow handshakes are a second apart, and no longer further and further | Yes, as an exact test of the new rule. Nothing now asks a client that is short of processors to slow down. |
| Connecting again, and resigning, with no thread | Stricter. They have no spare threads, and check a host name and the order of the changes. A change that is sent again under its own number is allowed, and one under a new number still fails. |
| Calls that wait leave a thread for a dialer and a look-up | Yes. It fills the spares directly, since a resignation takes none. It also took over the check that a spare is used twice. |
| A call that can get no thread no longer tries `resign` | Yes. That call needs none now, and the test above checks the error. |
| A first client connects at exit | Stricter. It must pass now, in a real `atexit` handler. |
| Two mutants of P8 | Yes. They are the same mutations of the new lines. |
| The helpers of `test_hosts` and `test_driver`, and the test of hostile connections | Yes. Only set-up changed, or a case was added. |

## Leads that were not followed

- A change that a proxy refuses for want of room (`b6b9104d`) was only read, and not run under overload.
- Not tried: a silent name server during the vote, lists of proxies only, an application's own dialer, padded chains with an intermediate authority, and the relay's half of `40db3a83`.
- With eventlet and gevent, a forked child prints a `KeyError` from `threading` as a copied thread ends. No harm was seen, and no earlier release was compared.
