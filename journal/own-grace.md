# A session's own grace period, and periods that never end early

## A period of its own

A leader that died with the master kept its lock for its lease and the cell's 45 s, and a lost zone does that to a third of all leaders.
A session now chooses, in its `Open`. The choice is in its record, and the period in force is the lesser of that and the cell's, so lowering the cell's needed no new rule.

A handover's note gave only the end of the last failover's period. To work back from that to its start is wrong once the cell's period has changed, so the note now has the start too.

Five replicas of `bastion dev` ran on three cores, beside two more such cells. Two `bastion elect --lease 3s` campaigned, and the leader and the master were signalled together.
These are the seconds until `bastion leader --watch` printed the successor's address. The mark was 10.

| grace period | SIGKILL | SIGSTOP, so with no resets |
|---|---|---|
| 5 s | 8.19, 8.20, 8.19, 8.19, 8.19 | 8.35, 8.36, 8.37, 8.36, 8.38 |
| the cell's 45 s | | 49.17 |

The floor is 8.16 s: the lease, the period, and 2% for drift. The cell had no other load.

It costs 8 bytes in each session. One that chooses is renewed in the long form, as one with a lease of its own always was.

## Never early

A grace period that a lost proxy had earned ended once KeepAlives had come through another for a whole lease. A backlog of old ones could do that too.
Two fixes had narrowed it by comparing stamps, and by marking those of gateways. All of that is gone: nothing ends a period.

The cost is that a holder which outlives its proxy, and then dies within the period, keeps its lock for the rest of it. In the script `contact_late` that is 42.9 s where it was 12.

To delete the rule and no more would have been wrong. A handover passed on such a session as cut off, which starts a whole period from its latest lease.
That did little harm while renewals soon ended it. Now handovers less than a minute apart would have kept the period alive for ever. So the note has what is left of it.
`EarlierAsCutOff` in `model/session.pml` is that design, and fails.

## Evidence

The model gained seven controls, which all fail. The simulator's oracle used to keep an earlier contact only behind a KeepAlive that it knew to be old, and now keeps every one.
With that, and with sessions that choose their periods, 4,000 seeds found nothing.
