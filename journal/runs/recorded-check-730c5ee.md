# The recorded check after the last fix, at `730c5ee9`

Independent testing ran the unchanged programs as separate processes. **No confirmed write was lost and no answer was wrong. Three of the 40 ordinary seeds failed, all on availability.** None was run again.

## Seeds 120001 to 120040

There were 20 at a time on 32 cores: 123 minutes, 986 new masters and 36,951,935 checks. The longest waits were 2.93 s under R24, 3.85 under R26, **5.88 under R27**, 2.76 under R30 and 5.45 under R41. The checker itself stalled for up to 2.44 s.

- **120022 broke R27 (P10), in 25 calls.** As a split healed, the master resigned, and a replica whose link dropped packets over 1,400 bytes was elected. It stayed master for 5.0 s, until just after its link had healed.
  This is a new find. It was seen once, with no control, and why that replica resigned no sooner was not traced.
- **120008 and 120028 broke R29 and R54.** A cell of five had been shrunk to three, and two of those rebooted, so it waited for a vouch. `docs/guarantees.md` states that limit, and the check does not allow for it.

## Seeds aimed at the latest fixes, and the simulator

A copy of the check, with the same judge, added `Acquire` of new files with deadlines of 16 µs to 33 ms, `Redial`, HTTP callers at a cut-off follower, and handovers to a stalled successor, among swaps of members. A trial of it, seed 120100, passed.

Seeds 120101 to 120110 were **stopped unfinished**, after about 115 s of faults each, because the machine was needed. They have no verdict. In TLS the added HTTP callers had no certificate, and so tested nothing.

The simulator ran seeds 9300001 to 9306300, with 221,580 faults, 1,558,031 checked answers and no violation.

## Review of the newest commit

- **The gateway's fixture is weaker.** If a sound server says that it is cut off, two of the gateway's tests used to fail, and now none does. One expected failure in the relay notices by accident. A test for the relay was offered.
- By reading, the changes to `TestAnAnswerIsAStateThatExisted` and the Makefile, and those of `30702647`, are at least as strict as before.
- **A new master does not know of a silent voter's doubt,** and removes a sound voter beside it. A unit test showed that, and the bug's entry admits it. An expected failure was offered.
- Reading found no way to break the fixes to `vouch` and to a command's last reason.

## Not covered

Mixed releases (R33), a voter in doubt on the real programs, `vouch`, full disks, overload, the Python client, and `bastion lock`. `Redial` was not tried with only unlisted proxies in reach.

## What became of these

Both tests that were offered were taken. The wait in seed 120022 was [traced and fixed](../bugs/master-with-a-wrong-mtu-stayed-for-five-seconds.md) later.
The vouch that a shrunken cell needs is [a recorded cost](../costs-at-b30bd03c.md) of protecting it from old disks, and [a known issue](../bugs/shrunken-cell-waits-for-a-vouch.md).
