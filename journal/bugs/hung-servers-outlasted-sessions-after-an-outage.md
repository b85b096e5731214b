# After an outage, clients waited at servers that were still hung, and lost their sessions

## How it showed

[The recorded check](../runs/recorded-check-847fe01.md) found it, at seed 131023, and independent testing of the real programs repeated it. All five replicas were frozen for 44 s, and then three went on. The cell served at once,
but Go clients waited for up to 15 s more, and 1 to 3 of 20 sessions expired. After 50 s it was 6 and 11 of 20. It showed in 10 runs of 10. Python clients waited for up to 11.5 s.

## Cause

The time that a handshake may take grows to 8 s through an outage, because it may be the client that is slow. A frozen server still accepts connections, and a client made one handshake at a time. So two such servers in a row cost 16 s.

## Fix

Once that time has grown, a handshake gives way when it has waited for its server for a second and two round trips (`patient.go`). One such handshake at a time goes on beside the later ones, with all its time, so a server that is only slow is still reached.
The others are given up. Only waits for the server count, so a client that is slow itself still makes one handshake at a time.

The handshake that goes on is kept until some connection has been of use, or else a server that answers at once and has no master would end it every time. It is dropped if its hello has gone out of date, as when a session has been opened since.

No handshake gives way for 16 s after a server has shown a crowd, by hanging up in a handshake, or by beginning one and taking too long. A hung server does neither.

**Two earlier forms of the fix were worse than the bug.** The first waited only 0.4 s, and took no notice of crowds. In [independent testing](../runs/testing-handshakes-and-restores.md), 4,000 clients in TLS came back to servers that shared half a processor, and about 3,400 lost their sessions, where none had before.
And with a round trip of 0.45 s every sound server looked silent, so that 5 sessions of 100 were lost. The second waited a second, which cured that, but the storm still cost 975 sessions in one run of two.

[Independent testing](../runs/testing-the-vote-by-name.md) of the third form found that two hung servers could have the patient handshake time after time, so that sound ones which needed 1.2 s were not reached for 30 s.
A server whose patient handshake has failed now lets its next turn go by (`TestHungServersDoNotKeepThePatientPlace`).

**What stays open.** Each hung server still costs a second, so if six proxies stay hung beside two replicas, a client can wait for 8 s. And beside a server that seems crowded, a hung one can again cost 8 s.
A frozen server that is killed seems so too. In [further testing](../runs/testing-storms-again.md), that cost 1 or 2 sessions of 60 after an outage of 44 s, where `847fe015` lost about 24.

**The fix may still make storms worse.** In that testing, on a machine at load averages of 100 to 670, the new client did worse in 7 pairs of 9, and once lost 2,497 sessions where the old lost none.
A client that never gives way lost as many in another run, so that is not shown to be the fix's doing. It has yet to be measured on a quiet machine, as has a wait of 2 s.

To keep every stalled handshake would let a fleet open many at each overloaded server. To stop the growth whenever some handshake is prompt would not help when all servers are frozen. Neither was built.

The Python client already let a slow handshake go on beside the next, but waited longer and longer before it began that next one. It now always waits a second.
The servers of one host name were tried strictly in turn, and now overlap too.

In the cases that first showed the bug, no session was then lost, and the longest wait was 2.6 s. That storm lost no session, and took about as long as with `847fe015` beside it. At a round trip of 0.45 s no session was lost, and the longest wait fell from 19 s to 8. With a wrong MTU in TLS it fell from 17 s to 1.8.

## Test

`TestClientSoonPassesServersThatAreStillHungAfterAnOutage`. `TestKnownIssueManyHungProxiesCostASecondEachAfterAnOutage` and `TestKnownIssueHungServersCostLongerBesideOneThatHangsUp` are expected to fail.
`TestNoHandshakeGivesWayWhileServersSeemCrowded`, `TestCrowdedOrFarServerIsNotTakenToHaveHung`, `TestSlowServerIsReachedBesideHungOnes` and `TestHandshakeFromBeforeASessionIsNotUsedForIt` guard what the fix must not break.

For Python, `test_replicas_that_are_still_hung_after_an_outage_are_soon_passed` and `test_a_slow_handshake_goes_on_while_the_other_servers_of_its_name_are_dialled`.
An older test required the growing wait, and now requires the fixed one.

## Cost

A client whose servers are all silent begins up to one handshake a second, where it began one in 8 s. A Go client has two open at once, and a Python client up to six.

## Python's tests

Two of them came to ask less than they had. Each first form is now an expected failure, and a known issue.

- The growing wait also slowed a client that was itself short of CPU. The fixed wait does not: `test_known_issue_a_client_whose_handshakes_are_all_slow_does_not_slow_down`.
  Python's connector sees only that a handshake has not ended. To keep both behaviours it would have to count just the waits for the server, as the Go client does. That has not been tried, and no storm of Python clients has been measured.
- In the test of a slow handshake only one handshake ever succeeds. Since [a name's servers vote](stale-address-led-to-another-cell.md), a new client hangs up on that one, so the test turns the vote off.
  `test_known_issue_a_new_client_hangs_up_on_a_sound_server_while_its_name_votes` shows that with the vote on. To keep the connection until the vote has ended has not been tried.
  `test_a_new_client_connects_by_a_name_though_every_handshake_is_slow` also has the vote on. It fails if a slow handshake never gives way, and if it is dropped when it does.
