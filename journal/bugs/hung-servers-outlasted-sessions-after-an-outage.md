# After an outage, clients waited at servers that were still hung, and lost their sessions

## How it showed

[The recorded check](../runs/recorded-check-847fe01.md) found it, at seed 131023, and independent testing of the real programs repeated it. All five replicas were frozen for 44 s, and then three went on. The cell served at once,
but Go clients waited for up to 15 s more, and 1 to 3 of 20 sessions expired. After 50 s it was 6 and 11 of 20. It showed in 10 runs of 10. Python clients waited for up to 11.5 s.

## Cause

The time that a handshake may take grows to 8 s through an outage, because it may be the client that is slow. A frozen server still accepts connections, and a client made one handshake at a time. So two such servers in a row cost 16 s.

## Fix

Once that time has grown to the full 8 s, which takes 24 s of timeouts, a handshake gives way when it has waited for its server for 2 s and two round trips (`patient.go`). One such handshake at a time goes on beside the later ones, with all its time, so a server that is only slow is still reached.
The others are given up. Only waits for the server count, so a client that is slow itself still makes one handshake at a time.

The handshake that goes on is kept until some connection has been of use, or else a server that answers at once and has no master would end it every time. It is dropped if its hello has gone out of date, as when a session has been opened since.

No handshake gives way for 16 s after a server has shown a crowd, by hanging up in a handshake, or by beginning one and taking too long. A hung server does neither.
A reset from a server that has not spoken does not count, since that is what a frozen server's kernel sends when it is killed.

**Three earlier forms of the fix were worse than the bug.** The first waited only 0.4 s, and took no notice of crowds. In [independent testing](../runs/testing-handshakes-and-restores.md), 4,000 clients in TLS came back to servers that shared half a processor, and about 3,400 lost their sessions, where none had before.
And with a round trip of 0.45 s every sound server looked silent, so that 5 sessions of 100 were lost. The second waited a second, which cured that, but the storm still cost 975 sessions in one run of two.

[Independent testing](../runs/testing-the-vote-by-name.md) of the third form found that two hung servers could have the patient handshake time after time, so that sound ones which needed 1.2 s were not reached for 30 s.
A server whose patient handshake has failed now lets its next turn go by (`TestHungServersDoNotKeepThePatientPlace`). On the real programs, the longest of 80 starts fell from 30 s to 13.

The third form gave way after a second, as soon as the time had begun to grow. [Further testing](../runs/testing-storms-again.md) suggested that it still made storms worse, and [runs side by side](../runs/storms-and-hung-servers.md) bore that out.
It dialled more than `847fe015` in 22 runs of 26, and in five it lost sessions, up to 1,825 of 4,000, where that client lost none. The reverse never happened, though near collapse either could lose more.
A starved server is silent for seconds, so clients that left after one never saw a sign of a crowd, and it did the work for them all the same.
To let such a sign count for longer did not help. A wait of 2 s alone helped in part. So now, unless the session is near its end, nothing gives way in the first 24 s of timeouts, by when a client in a storm has nearly always heard from a server, and the wait is 2 s.

The third form also took a frozen server that was killed for a crowd. When three of five frozen replicas were restarted, it lost 61 sessions of 360 in six runs, `847fe015` lost 155, and the present form none.

**What stays open.** After an outage of less than 24 s, the first bug's waits are back: up to 13 s beside two hung replicas. We took it that no session is near its end by then. [That was wrong](hung-servers-outlasted-sessions-near-their-end.md), and handshakes now also give way when one is.
Later each hung server costs 2 s, so if six proxies stay hung beside two replicas, a client can wait for 16 s, and a few sessions can be lost. And beside a server that seems crowded, a hung one can again cost 8 s.

To keep every stalled handshake would let a fleet open many at each overloaded server. To stop the growth whenever some handshake is prompt would not help when all servers are frozen. Neither was built.

The Python client already let a slow handshake go on beside the next, but waited longer and longer before it began that next one. It now always waits a second.
The servers of one host name were tried strictly in turn, and now overlap too.

In the case that first showed the bug, with outages of each length from 40 to 52 s, no session of 780 was lost and the longest wait was 4.3 s. `847fe015` lost 136.
With the third form, the longest wait at a round trip of 0.45 s fell from 19 s to 8, and with a wrong MTU in TLS from 17 s to 1.8. Those two cases were not run again, and gain nothing now in an outage's first 24 s, unless the session is near its end.

## Test

`TestClientPassesServersThatAreStillHungAfterALongOutage`, `TestKilledServerIsNotTakenForACrowdedOne`, and for storms `TestNoHandshakeGivesWayAtServersThatAreSilentForSeconds`.

The tests of what was undone are expected to fail, with their workloads and limits unchanged: `TestKnownIssueHungReplicasDelayAClientAfterAnOutage` (3.1 s) and `TestKnownIssueManyHungProxiesDelayAClientAfterAnOutage` (4.7 s and 10 s).
The second is the first form's test. An independent review found that its limit had been eased from 4.7 s to 5 when it became an expected failure, and put that back. `TestKnownIssueHungServersCostLongerBesideOneThatHangsUp` is expected to fail too.

`TestNoHandshakeGivesWayWhileServersSeemCrowded`, `TestCrowdedOrFarServerIsNotTakenToHaveHung`, `TestSlowServerIsReachedBesideHungOnes` and `TestHandshakeFromBeforeASessionIsNotUsedForIt` guard what the fix must not break.

For Python, `test_replicas_that_are_still_hung_after_an_outage_are_soon_passed` and `test_a_slow_handshake_goes_on_while_the_other_servers_of_its_name_are_dialled`.
An older test required the growing wait, and now requires the fixed one.

## Cost

A Go client whose servers have all been silent for 24 s begins one handshake in 2 s, where it began one in 8 s, and has two open at once. A Python client begins one a second, and has up to six open.

So a storm that follows a freeze of all servers for over 24 s is still a little worse than with `847fe015`. In 16 runs with the wait of 2 s it took about a fifth more dials, and ended half a second later.
After a freeze of 41 s, two runs of six lost 6 and 13 sessions of 2,000, where `847fe015` lost none. Beside hung servers, that client lost up to half of its sessions, so the fix is kept.

## Python's tests

Two of them came to ask less than they had. Each first form is now an expected failure, and a known issue.

- The growing wait also slowed a client that was itself short of CPU. The fixed wait does not: `test_known_issue_a_client_whose_handshakes_are_all_slow_does_not_slow_down`.
  Python's connector sees only that a handshake has not ended. To keep both behaviours it would have to count just the waits for the server, as the Go client does. That has not been tried, and no storm of Python clients has been measured.
- In the test of a slow handshake only one handshake ever succeeds. Since [a name's servers vote](stale-address-led-to-another-cell.md), a new client hangs up on that one, so the test turns the vote off.
  `test_known_issue_a_new_client_hangs_up_on_a_sound_server_while_its_name_votes` shows that with the vote on. To keep the connection until the vote has ended has not been tried.
  `test_a_new_client_connects_by_a_name_though_every_handshake_is_slow` also has the vote on. It fails if a slow handshake never gives way, and if it is dropped when it does.
