# Independent testing of six fixes

The commit was `f362ee87`, and the fixes were `ad7c5762`, `2f5b3d6a`, `fac4d54e`, `cfbc6383`, `b581c8b5` and `f362ee87`. Servers and clients were unchanged programs in processes of their own, on one heavily loaded machine.

## Finds

1. **`ad7c5762` makes a reconnection storm in TLS collapse** (P10). Two proxies with 4,000 clients were restarted, and all servers then shared half a processor. About 3,400 and 3,500 sessions were lost in two runs. Clients of `847fe015`, and of the fix's parent, lost none, and dialled an eighth to a tenth as often.
   After a freeze of 15 s, with a whole processor, it was 1,500 to 3,100 against none, in four runs each. By reading, a client now leaves after 400 ms, while a server lets a hello queue for 700 ms. A client that was patched to wait 1 s lost none, but took up to 49 s where the old one took 27 s.
2. **With a round trip over 0.4 s, the same fix gives up every sound handshake while a hung server has the patient place** (P10). At 0.45 s, after an outage of 20 s with two replicas still hung, 5 sessions of 100 were lost, and 3 with TLS and one host name. The old client lost none beside them, though it lost 2 of 30 after a longer outage.
3. **A woken gateway's backlog ends a JSON holder's grace period** (P6). Eight waiting KeepAlives and a lease of 3 s were enough, and the lock moved after 7 s and not 48 s. By reading, the calls are answered one at a time and are stamped afresh at each retry. `847fe015` has this at an older gateway, and `2f5b3d6a` extends it to a younger one.
4. **A refused claim can still have created its file,** at a session's limit of locks, or without waiting in a newly restored cell. The new comment on `CreateIfAbsent` says otherwise.
5. **`member add` still slips past an unlogged move** if the master pauses for 1.3 s or 2 s, in four cells of four.
6. **The runbook records an incarnation over 32,767 before `restore` refuses it.** The cell is then stopped, and every valid number is refused until files are edited by hand.

## What held

- With short round trips, `ad7c5762` mends its bug. In the clear, in TLS, behind a wrong MTU, with hung proxies and with one name for five servers, no session was lost and no wait passed 3.0 s. At a round trip of 0.3 s the longest was 3.1 s. The old client waited up to 17.6 s in the same cells.
- A dead holder at a younger gateway lost its lock after 2.7 s. One that had been back for less than a lease, or whose gateway was then killed or frozen, kept its grace period.
- Claims that create their file behaved alike at new servers and at those of `a02c09d`: on new names, directories and existing files, without the right to write, and in races of twelve.
- The runbook refused lower and equal incarnations with the cell still serving. `restore` refused them beside a stopped cell, and changed nothing in its directories.
- `member add` waited through restarts of both live replicas in four cells of four, and took 0.9 s just after a handover.
- `bastion lock` ran without `/dev/null`, and ran scripts without a `#!` line, even one whose name begins with a dash. Their jobs died when holder, guardian or both were killed, and with the sentry too.

## Changes to existing tests

All are as strict as before. `2f5b3d6a` rewrites two mutants, which break the same rules as they did, and all eleven mutants of that rule are caught. Its optional stamp for `late-keepalive` keeps the old default.
`f362ee87` gives a test's function an optional argument, and narrows a comment in `lock.txt` to what was already tested. The other four commits only add tests.

Two new tests miss what was found. `TestSlowServerIsReachedBesideHungOnes` allows 45 s, and has no crowd. `contact_other_clock` gives its backlog old stamps, where a gateway gives fresh ones.

## Not tried

The storm was not run in the clear, or with Python clients. The third find was not tried with the default lease, which by reading takes about 25 calls. No checker of linearizability was run, since the fixes touch neither reads nor the log.
The jobs of `bastion lock` ran as root only. By reading, a restore that fails and is abandoned leaves its name in `founded`, which then stops `send_config` for the old cell.
