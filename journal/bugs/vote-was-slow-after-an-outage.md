# After an outage, the vote held a new client for 20 s and a new proxy for 10

## How it showed

Found by [independent testing](../runs/testing-python-and-the-vote.md) of the real programs. Two of five replicas stayed silent, and commands and proxies started while the other three were away.
It was a regression, from [the vote on which cell is meant](stale-address-led-to-another-cell.md) and [the longer greetings for a far proxy](far-proxy-never-joined.md).

## Cause

Both allowed the other addresses twice as long as an answer had taken. A greeting that began in the outage measured the outage, and not the distance. The proxy also greeted one address at a time, so each hung one cost it 4 s.

## Fix

The Go client greets a slow server again beside the voters, and the shorter time counts. To cap the time instead would let a stray win wherever every server is far away.

At first the long time still counted if the second greeting failed. Now, if the first took over a second, the client breaks off the vote, believes nobody, and dials afresh, which gives it a new time.
It does so only once, so that a slow server which takes one connection at a time can still be used.

The proxy greets all its addresses at once, about once a second while any is silent. Its vote ends at the earliest time that any answer from that cell allows.

## What stays open

From far away, a Go or Python client whose addresses are mostly hung still takes over 5 s, since each must have as long as an answer could take. `TestKnownIssueVoteIsSlowFromFarAwayBesideHungServers` is expected to fail.

## Test

`TestVoteTellsAnOutageFromDistance`, `TestVoteIsShortIfTheSecondGreetingFails`, `TestNewProxyDoesNotTakeAnOutageForDistance` and `TestNewProxyJoinsSoonAfterAnOutageBesideHungServers`.

The last was later run against the search as it was before the fix, and failed in 52 of its 70 cases, with waits of up to 10 s.
Neither test of the proxy failed if its vote ended by the first answer, and not by the quickest. `TestNewProxyEndsItsVoteByTheQuickestGreeting` does.

## Cost

A client that must collect votes makes one more handshake if the first took over 0.1 s. If that one hangs, it is given a quarter longer than the first took. A new proxy makes a handshake with every given address, where one was often enough.

## Later

[Independent testing](../runs/testing-the-vote-by-name.md) showed that the second greeting went to a host name, and so often to another server that was hung, whereupon a good answer was thrown away. It now goes to the same server (`TestSecondGreetingGoesToTheSameServerOfAName`).
On [the real programs](../runs/storms-and-hung-servers.md#new-clients-at-slow-servers-with-two-of-five-hung), that took the case from 31 s to 18.
It also showed that with greetings of 2 s the vote takes a start past a command's default timeout. That is a known issue.
