# Independent testing of the changes to the vote and to commands

The commits tested were 77787e07, bf929bb4, 55e06f55, 63e9df04, 7892b410 and 74bcd45d. The control was the release bcd812be. Every server was its own process, in a private network namespace.

## Finds

All three are regressions in 77787e07, and each was repeated.

1. With no stray, an empty replica votes against its own cell if its `--members` has only itself, or has host names where the cell has addresses. With a short list, or a list by name beside a dead member, no new client or proxy starts, and `member add` fails. In an outage `vouch` fails, even with the list of all three members.
2. A replica that is wiped withdraws its vote. A proxy and two clients that were waiting in a tie then used a stray at a former member's address, and returned its file.
3. Proxies that list one another repeat a name that they have presumed, and those objections never lapse. After a restore under a new name, none joined the healthy cell.

A trial patch mended all three on the real programs. With it, a stray of the same name beats founders unless those that answer are most of the addresses.

## What held

- Nine questions and tasks were run by eight kinds of address list, beside the control: with two replicas hung, dead or wiped, and through an outage. Some runs used TLS or older servers. All 432 pairs ended with the same exit status. A few questions by host name took 3 to 4 s longer beside hung servers.
- With greetings of 1.8 s, questions took 6.4 s where they had taken 1.8 s, and several commands that used to time out succeeded. With greetings of 2.5 s, questions fail in both releases, but now after up to 19 s.
- `handover`, `evict` across a failover, `member add` and `member remove` worked with short lists, in the clear and in TLS. So did restores, salvages and a move with a wiped replica.
- The cases that first showed the bugs now pass: a founding beside a stray, a random load balancer in an outage (12 proxies of 12), and `raise-version` behind a load balancer. Python started in 2.3 to 4.9 s with six of nine addresses hung.
- The proxy logged a change in where its addresses lead. That line does not say that an empty server is voting against the cell.

## Tests that were changed

The six commits only add tests, but for one helper that was split without a change in behavior. The test that 2f375310 changed is at least as strict as before: the same two assertions now apply to a proxy that had joined and to one that was tied.

## Not tried

There was no run under load with a recorded history. Nor were there runs with IPv6, with new clients beside older proxies that had yet to join, or with a load balancer in front of newcomers.
