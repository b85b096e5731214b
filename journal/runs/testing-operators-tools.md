# Independent testing of the operator's tools

This tested commit `11bb407`, with `a02c09d` as the previous release. Every server was its own unchanged process.
No acknowledged write was lost, and no read, lock or sequencer was wrong. Five bugs were found, of which two can leave a service or a cell down.

## What ran

- Fifteen recorded runs of two to three minutes, on five replicas and three proxies (seeds 1 to 4, 6, 9 to 15, 18, 21 and 24). Beside kills, freezes, partitions, reboots and
  wiped or rolled-back disks, they had backups, salvages, vouches, handovers, evictions, renewals, revocations of running servers and replacements of the authority.
  Five mixed the two releases, three of those raised the version under faults, and one used the old client library. One cell was restored as incarnation 30,000.
- In the same runs an administrator took away the right to read about 2,400 times, in six ways, while clients read, watched and locked. Nobody was let in afterwards, and no quota was exceeded.
- Two runs failed through the checker's own fault. One held the old release to the new release's shorter cache lease. The other's numbers were too large for it, and passed once the incarnation was subtracted.
- About 540 rounds killed every replica, left each down, restarted, rebooted or wiped, and followed status's advice. They included cells that require proof, may grow,
  had grown under the old release, or had just replaced a member. All served the last write but one, in mixed releases, which waited for a removed member as the old release is known to.
- Backups and salvages of a state with ACLs, quotas, locks and ephemeral files were restored by both releases, and matched the original.
  Restores were killed, or ran out of disk, and were repeated. About 120 damaged directories were salvaged, and none was short without a warning.
- Upgrades and downgrades of a cell at its cap, the old program in a raised cell, handovers to sick replicas, and the Python client through changes of certificate all behaved as documented.

## What was found

1. One revoked former member at a client's given address makes `Dial` fail at once with `ErrPermission` whenever the other addresses are down.
   After an outage longer than the grace period, `election.Lead` therefore returns for good. The Python client's `connect` fails in the same way.
2. If some replicas move to new addresses, others stay, and one of those that moved does not return, `status` and `vouch` get no answer, so a cell that needs a vouch stays down.
   The list of members flaps between two replicas' reports, and the command takes the news of that for a failed reply.
3. Between the second and third steps of replacing the authority, `certs revoke NAME` succeeds but misses the holder's certificate from the old authority, which goes on working.
4. A replica that moves to a new address with an empty disk never catches up while the master is one that has not moved.
5. A quota refuses to let a principal shrink a file that another wrote last, though the page on access says that shrinking is never refused.

## What was not covered

The runbook was read, but only its steps for the authority were run as written, and nothing ran under ssh or systemd. There were no real power cuts, no cell at version 1, no cell of full size,
and no certificate that really expired. Replicas that halt over an audit, and entries that cannot be applied, were not tried. Revocation of rights was tested only through the Go client.
Changes of membership had little time.

## Leads that are left

- A backup whose source stops or hangs in mid-stream exits 2, as for bad usage, and not 3. This was seen once for each.
- A handover to a replica that cannot win moves the mastership elsewhere, and then exits 1.
- While the list of members flaps, a proxy sends a frame to every client at each report. That was not measured with a fleet.
- A key and its certificate are renamed one after the other, by `certs issue` and by the runbook. An interruption between the two should leave a server that cannot start.
- If the runbook's replacement of a replica is interrupted after the removal, typing it again should stop at `member remove`, before the old replica is revoked.
- From incarnation 32, revisions pass 2^53, so tools that read JSON numbers as floats may round them.
