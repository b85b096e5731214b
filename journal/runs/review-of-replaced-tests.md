# An independent review of seven changes to tests, and an attempt to break two fixes

Commit a90941bb was tested. No run lost data.

## The changes to tests

| change | verdict |
|---|---|
| 8bfcbb42, `TestLoadThroughHandovers` | Weaker. It would pass if every successor lost office at once. Now such a handover is made again, four times at most, and each successor must be seen as master. |
| 8bfcbb42, `TestRunbook` | Weaker. It allowed 10 s for replicas that had said they were ready to finish joining. Now no status may show one that is unproven, behind, joining or refused. |
| 602bae94 and aee583f4, `TestAProxysKeyMakesNoAdministrator` | Weaker. Each call had a link of its own, so a check of only a link's first call would pass. The three share a link again. A real proxy also calls only after a report, so that wait is sound. |
| 602bae94, `underOneMaster` | Weaker. An attack that crashed the master counted as an election. A crash is no longer excused. |
| 602bae94, `TestStrangersMayOnlyProbe` | Weaker. It waited through any 503 from `/readyz`. Now it waits only through "not in touch with a master". It still cannot tell whether there was an election. |
| 1d3093cf | Weaker, though the suite is not. A client that ignores the cell's word of its expiry failed the old test and passes the new, by its own grace period. The master's scripts catch that, and now so does `TestCellsWordEndsASessionAtOnce`. A bound on the wait was tried, and failed under stalls. |
| The rest of 8bfcbb42; 52cfa5c8, e242f9cf and ba8318d1 | As strict as before. |

All verdicts but that on 1d3093cf are from reading. With the stricter tests, and a replica frozen every few seconds, the three tests of security passed 20 runs of 20 (83 stalls of up to 0.8 s),
and the test of handovers 4 of 4 (37 stalls of up to 1.5 s). `TestRunbook` passed once, with no stalls. None of these ran under the race detector.

## Finds

Each was shown on the unchanged programs, at least twice and with a control.

1. Since 7b8e71cb, a handover goes to a successor that is frozen nearly all the time, because it waits for any instant at which that one looks fit. Each command cost two to six epochs, where most had been refused.
2. `bastion vouch` still denies that a newcomer is a member if a stale replica answers, and others with empty disks make up its majority.
3. SIGTERM does not wait for a late successor. If all followers have stalled, the master exits with no handover, as in the previous release.

## What held

Handovers gave the right answer for a successor that was late, dead, restarted, wiped or removed during the wait. A write was not held up by twenty that waited, nor was SIGTERM by one.
All 120 handovers in a row succeeded. Of 75 from three callers at once, 13 exited 3 because another had followed. All 287 files that were acknowledged meanwhile were there. Four masters were removed while their followers stalled.

New certificates worked under a new authority and under one of the previous release, in a cell of both releases, with both commands, the Python client, curl, and gRPC's frames sent by curl. OpenSSL's strict check accepted them.
So did renewal and the replacement of the authority, through which a lock was kept. Revoked certificates and those of the old authority were refused. The warning came after 9.2 days of 10, and not after 8.
A master whose clock went back 400 days served everybody, unless its authority was of the previous release, which is a known issue.
Clients of both releases kept a lock through a proxy's restart, and were refused once revoked. That sessions were really resumed was shown only by the four tests of `lab/security` on tickets and resumption, which passed.
The case that last showed the bug in `vouch` now passes.

## Leads not tried

A successor that is in doubt or has a full disk. A real gRPC library, and browsers. A certificate's real expiry.

## What became of these

The stricter tests were taken, and [`vouch`](../bugs/vouch-believed-an-old-list-of-members.md) was mended. The handover to a frozen replica is [a recorded cost](../bugs/handover-refused-a-successor-that-was-late.md).
