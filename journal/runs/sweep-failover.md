# A sweep of 40,000 seeds after the work on failover

`bastion-lab sim --seeds 200001-240000` at 6810d27 had 23 failures. In 22 an oracle was wrong. The last, 205625, [has since been mended](../several-faults.md#status-when-a-disk-is-lost-during-a-removal).

**221531 broke P6, and the oracle was wrong.** The client's last KeepAlive came through the master's own proxy, which went on answering until the dead client's lease had ended.
Three old KeepAlives then arrived from its former proxy, by a link which that proxy had already replaced with a later claim. The master drops such a link, and renewed nothing for them.
The oracle counted them, and so expected a grace period when the former proxy was cut off. It now works out from the claims which links are replaced, and counts neither KeepAlives nor
answers to heartbeats from those. It still does not go by what the master answers. With the grace period for a lost proxy patched out of the master, the old and the new oracle
fail the same 21 of seeds 1 to 400, in the same words.

**21 seeds with the shipped leases broke recovery, and the oracle was wrong.** An Open that was sent twice left a session that nobody used, and P6 obliges the master to keep it for longer than
the 45 s that recovery is given. In 11 seeds it had a lease of 12 s and a failover's grace period, in 7 a lease of 60 s that it had chosen, and in 3 that lease and a grace period.
In two of the 11 (206745 and 218328) the master handed over, but to a replica that had been following for under 1.5 s, which [counts as an election](../../docs/concepts.md#sessions-and-leases).

The first mend put off the whole verdict for 58 s while there was a session too many. An independent review found that 20 of the 21 still failed: 17 because the replicas had no time to store the expiry, and 3 because
of the longer lease. It also excused stray claims and lagging replicas for that time. Now each unused session has a limit of its own, and all else is held to 45 s, as before.
All 21 pass. With a failover's grace period made 20 s too long, the 14 that have one fail.

**205625 has no master, which is the [documented](../../docs/guarantees.md#what-is-not-promised) loss of a disk during a change of membership.** Of three replicas r3 was removed, all lost power before r1 or r3 had stored that as applied,
and then r2 was wiped. The new membership, r1 and r2, has no majority. To have no master is right, but the status is poor. Only r3, which is removed, says to salvage. r1 says
that it is "waiting for a replica with a longer log to campaign", since it explains only the first membership in which it lacks a quorum, and r3's log is longer. The oracle believes no removed replica, so the seed fails.
Neither has been changed. If r1 simply reported the worst of its memberships, it could advise a salvage on account of an entry that a longer log is about to overwrite.
