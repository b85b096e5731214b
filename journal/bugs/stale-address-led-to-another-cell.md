# One stale address led a new proxy or client to another cell

## How it showed

An independent review found that this was only an assumption in the documents. If one address in `--cell` had passed to a server of another cell that had a master, then a new proxy, client or command
used whichever cell answered first. Confirmed writes went to the wrong one. Gateways and `bastion dns` are built on those, and so did the same.

In TLS it takes a cell with the same authority and name, such as a restored one. In the clear any cell will do.

## Cause

The first answer was believed, though the other addresses would have contradicted it.

## Fix

The given addresses vote (`wire.CellVote`, and `_core/vote.py` in Python). Each counts for the last cell that it led to, even by a refusal. A server is believed, and its addresses learned, in any of these cases:

- Most of the addresses lead to its cell.
- None disagrees, three agree, and there are ten or more.
- None disagrees, and it has a master and lists all that have yet to vote. So a caller that is given the members makes no extra connection, even if some are down.
- All have been asked, and none disagrees. A silent one is given a second, and twice what the server took.
- All have been asked, and its cell has a majority with the silent ones that it lists, if it has a master.

## What the first fix missed

[Independent testing](../runs/testing-python-and-the-vote.md) of the real programs found these, and [two long waits](vote-was-slow-after-an-outage.md).

- A near stray beat three well members whose greetings took 1.2 s. In Go and the proxy they now have a second more if the server lists a given address as a member, but does not know most of the others.
  To wait longer for every list would bring a start beside two hung members, given by name, to the 5 s of P10.
- A Go client kept the name of a server that had joined no cell, and then refused its own. It now takes a name only with an id, as Python does.
- A proxy that had joined no cell [refused callers in a stray's name](../runs/testing-clients-847fe01.md), so that a candidate gave up for good. It now tells a caller of another name only that it has yet to reach its cell.
- While its vote was pending, a proxy showed the stray's cell as healthy. It then showed no master, but still gave out the stray's name and members, and for good if the stray kept it from joining.
  It now gives out none until a cell has won the vote (`cellSearch.toShow`). Till then, and in a tie, its status says only that it has yet to reach its cell, and its log says where each address leads.
  `TestAProxyThatMissedTheReplacementOfEveryMemberFindsItsCell` had waited for a tied proxy to name some cell, which was this bug. It now waits until that proxy has heard both cells.
  Since the vote came in, that proxy had never joined before the replacement, so the test now has a second one that has.

Tests: `TestNearStrayDoesNotOutvoteSlowMembers`, `TestNearStrayDoesNotTakeANewProxyFromSlowMembers`, `TestClientKeepsNoNameFromAServerWithNoCell`,
`TestProxyWithNoCellRefusesNobodyForGoodInAStraysName`, `TestNewProxyShowsNoMasterWhileItsVoteIsPending` and `TestNewProxyGivesOutNoStraysNameOrMembers`.

## A stray behind a host name

The first server that a name led to cast the name's vote. On the real programs, with a stray first among a name's addresses, the Go client, the Python client and the proxy all used the stray's cell.

Now a name's servers decide its vote among themselves, by the rules above. All are asked if there are up to nine, and otherwise five, each at its IP address. All are of one family, so that a machine with IPv4 and IPv6 counts once.
The name still has one vote: with one for each server, a single stale name for a whole cell would outvote two right addresses.
A new proxy also begins each round with another of a name's servers. It used to greet the same hung one for 4 s.

It costs two to four more handshakes for a name whose servers are near and well, and none in Go or Python if the cell lists their IP addresses. It costs a second or two if half of them are silent.
A name that leads to one stray and one member is a tie, and the caller waits.

At first any three that agreed settled a vote, so a stray cell of three could beat a cell of five, behind a name or in a list. Now a cell needs a majority of up to nine.
That costs one more handshake for six or seven servers that the cell does not list, and two for eight or nine. Among ten or more, three strays that are asked first still win (`TestKnownIssueThreeStraysWinAmongTenServers`).
Their answers are just those of three sound proxies, which list only a few of the others, so only more greetings could tell. Any sample is beaten by enough strays,
and a majority of a name with 200 proxies would cost every new client 101 handshakes where it makes three. If strays are the majority, nothing tells them from the right cell.

Tests: `TestServersBehindANameDecideItsVote`, `TestMinorityOfStraysDoesNotWinAHostNamesVote`, `TestStrayWithAMasterDoesNotCastAHostNamesVote` and `test_the_servers_behind_a_name_decide_its_vote`.

### What the majority cost

Independent testing of the real programs found two costs of needing a majority of up to nine.

Python waited a second for each hung address in turn, so with six of nine hung every start took 6 to 9 s. In a list of six to nine it now asks the rest side by side once it has a candidate, as Go does.
The same test then took 2.3 to 5.8 s, with a median of 4.0, against up to 6.1 s with a median of 4.1 before the majority was needed. Slow members still have a second each against one or two strays.
Against three they have only a second from when each was dialled. Tests: `test_a_new_client_does_not_wait_for_each_hung_address_in_turn` and `test_slow_members_beside_a_stray_have_a_second_each`.

Three sound servers beside three dead ones and a stray have no majority, so every caller waits. They used to win if they were asked first. That stays open (`TestKnownIssueStrayBesideDeadServersKeepsAClientFromItsCell`).
The answers are just those of three strays beside one member, so any rule that ended the wait would send writes to another cell.

## A stray behind a load balancer

A load balancer, NAT or a dialer of the caller's own does not say what is behind an address. Beside other addresses, its one vote can at worst make a tie. But if it is the only address, the first server that it chose decided.

No rule is sound here. A balancer may keep each caller with one server, or choose only servers that are ready while the right cell is down. Every answer that the caller can get is then the stray's,
just as if that were a sound cell behind NAT, which it must use. More greetings help only if the balancer spreads them. We built that for the Go client, and simulated 1,000 starts for each figure, with one stray among five servers:

| more greetings | wrong, if chosen in turn | at random | by the caller's address |
|---|---|---|---|
| 0 | 20% | 20% | 20% |
| 2 | 0 | 8% | 20% |
| 4 | 0, but 20% met the stray first every time, and never started | 4% | 20% |
| 8 | 0 | 2% | 20% |

**Clients and commands do without.** It would multiply by three to nine the handshakes of every fleet that starts behind a balancer, and add one greeting's time to each start, and it would still be wrong too often to rely on.

**A new proxy does it,** since proxies are few, and each keeps its cell for life. If it is given one address, and the server there does not list that as a member's, nine more greetings decide the vote (`CellVote.Resample`).
They are made at once, so they cost one greeting's time, or about a second if most go unanswered. They are repeated in each round until it joins. Test: `TestNewProxyOutvotesAStrayBehindALoadBalancer`.

At first only the latest nine answers counted. While our cell had no master the vote was held five times a second, and the stray had to win only once.
In independent testing of the real programs, with one stray among five servers chosen at random, 11 of 12 proxies joined it in an outage of 10 s. Now a cell must also lead in the last 200 answers (`CellVote.isOutsampled`).
The cost falls on a proxy that is waiting while one cell replaces another behind the balancer. It needs up to 100 answers from the new one, which takes 2.5 s, or 15 s or more if a server there is hung.
Tests: `TestStrayBehindALoadBalancerDoesNotWinByARunOfLuck` and `TestNewProxyJoinsACellThatReplacesAnotherBehindALoadBalancer`.

## A stray beside a cell that is being founded

Independent testing of the real programs gave callers five members and one stray, while four members awaited the fifth. Go, Python and the proxy all wrote to the stray's cell.
A replica has no id until its cell is founded or restored, and an answer without one counted as silence.

Such a replica still tells the name that it was given. It now votes against any cell that has another name. It votes for none, and is asked again each time.
A newcomer or a wiped replica has its cell's name, so it changes nothing.

The first rule was wider, and independent testing of the real programs found three faults in it:

- It also objected to a cell with none of the replica's members. But a newcomer may list only itself, or use host names where its cell has addresses. That blocked new callers, `member add` and `vouch`. Members no longer count.
- An answer with no id erased its address's vote, so a wiped member broke a tie for the stray. Now the vote stands.
- Proxies with no cell objected too, by a name that they had heard, and kept each other from a restored cell for good. Now only a replica objects.
  Its objection ends when a greeting fails, or empty replicas that were stopped for a restore would do the same.

The cost is that an empty stray can tie the vote, as any other can. A stray of the same name still wins (`TestKnownIssueStrayOfTheSameNameIsBelievedDuringFounding`), as does any stray while all the founders are silent.

Tests: `TestServersWithNoCellVoteAgainstAnotherThanTheyAwait`, `TestStrayDoesNotTakeANewProxyFromACellThatIsBeingFounded`, `TestNewProxyBesideServersThatHaveNoCell`,
`test_servers_with_no_cell_vote_against_another_than_they_await` and `test_a_vote_outlasts_a_wipe_but_an_objection_ends_with_its_replica`.

## What stays open

If no server of the right cell answers in time, a stray is believed. A caller that is given `a,b,x`, and finds only `x` alive, sees the same whether `x` is a stray or `a` and `b` were replaced long ago.
To refuse would keep every caller with such a list out of a sound cell for good, where any one address is promised to be enough. Only a name for the cell, apart from its addresses, can tell the two cases apart, and certificates are that.

A stray behind a load balancer can still cast its vote, as above. So can three strays among ten or more servers.

## Test

`TestWhichCellANewClientUses`, `TestWhichCellANewProxyJoins` and `test_a_new_client_uses_the_cell_that_most_of_its_addresses_lead_to`. `TestVoteCostsAnOrdinaryStartLittle` guards what the fix must not break.
`TestKnownIssueStrayThatAloneAnswersIsBelieved`, `TestKnownIssueNearStrayOutvotesVerySlowMembers`, `TestKnownIssueStrayWithAMasterCastsALoadBalancersVote` and `TestKnownIssueStrayCastsTheVoteOfAClientsOwnDialer` are expected to fail.

The proxy's test used to require that it join a member that has a master beside a stray that has none. It now forbids that, since a stray with a master beside a member with none looks the same.

## Cost

If the addresses lead to different cells and none has a majority, the caller waits, and says where each leads. With `--cell a,x` it used to find the right cell at least half of the time.

A new client that is given proxies, or members by other names than their own, usually makes up to two more handshakes. If half of the addresses or more are silent and not listed, it starts 1 to 3 s later,
so a shorter timeout fails. A client that has had a session, and `Redial`, are not affected.
