# A far Go client threw away four handshakes at every reconnection

## How it showed

Independent testing of the real programs found it, in TLS, with relays that added a round trip. Nothing was hung. After a proxy had been restarted, writes waited for 6 s at a round trip of 0.6 s, and 8.6 s at 0.8.
After a reset at 0.6 s, 8 of 8 holders with leases of 6 s lost their locks. Python clients waited for under 3 s.

## Cause

A handshake in TLS takes two round trips. It got 1 s until four had timed out, even if the server had spoken in each, and every connection that was of use put the time back to 1 s.
A move never allowed more than 1 s, so such a client could not follow a drain.

## Fix

The client remembers the least time that any server has taken to speak, in a handshake that succeeded. Once a server has spoken, its handshake gets three times that, or three times the server's own delay if that is shorter,
up to 3 s (`race.timeoutOnceHeard`). It never gets less than before. So a hung server costs what it did, and nothing changes for a client that has ever been answered within a third of a second.

With a round trip of 0.6 s from the clients' start, a reset then cost writers 2.5 s and no holder its lock, beside 6.9 s and 8 locks of 8 without the fix. A drain cost nothing.
But in the cases that first showed the bug, the delay began only after the clients had connected. The fix does not reach those.

**An earlier form may have made storms worse.** It remembered the latest delay, and so cured those cases too, but took crowded servers to be far away.
With 2,000 clients in TLS and servers that shared a fifth of a processor, it lost far more sessions than the client beside it in 3 pairs of 6, and never far fewer. Such runs vary widely, but a collapse is worse than this bug. The present form lost 1,289 and 0 in two such pairs, beside 1,123 and 1,258.

## Cost

A far client spends up to 3 s at a server that speaks late and then stalls, where it spent 1 s at each of the first four. So does a near one whose every good handshake has been slow.

## Still open

- Four handshakes are still thrown away by a new client, by one that was once near, and at a round trip of 1 s or more, where no server is heard in time: `TestKnownIssueSomeFarClientsThrowAwayFourHandshakes`.
- A search, which keeps its old connection meanwhile, still allows a handshake 1 s: `TestKnownIssueFarClientsSearchFindsNothing`. More has not been tried, because a client whose own link is full could
  then move and send its large calls again, as [happened before](client-stays-while-replies-trickle.md).
- A simulation of the fix found an older bug. If a connection itself takes over a second, addresses that lose a race after a second count as tried, so the first of each round always wins.
  If all the proxies are hung, the client may never reach a replica: `TestKnownIssueVeryFarClientNeverPassesItsHungProxies`. No fix has been tried.

## Test

`TestFarClientRemembersHowLongAHandshakeTakes` and `TestFarClientFollowsADrain`. `TestNearClientPassesEachStarvedServerInASecond` and `TestDistanceGivesNoTimeToAServerThatIsHungOrWasPrompt` guard what the fix must not break.
