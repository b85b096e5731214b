# Independent testing of the gateways' marked stamps

The commit under test was `07e826a6`, built at `9941fbc0`. The controls were the releases `bcd812be` and `a02c09d`. Every node was a process of its own, and each session had a lease of 3 s. No new bug was found.

## What was run

- **The fix itself.** A session's proxy froze, and for 6 s a hand-written client sent overtaken KeepAlives through another. Its lock moved after 48.0 s in 4 cases of 4, as P6 requires, and after 9.2 s in 2 of 2 on `bcd812be`.
  With a gateway's mark on the same stamps it moved after 9.1 s, which is the README's known issue.
- **Moves between gateways.** 108 JSON holders moved between gateways of the three releases, in both directions, to older and to younger processes, under masters of each release, with and without a failover. Nine more did so over gRPC (with its JSON codec).
  All were renewed for 12 s and then died. No renewal failed. After a failover every lock moved after 37 s, in every release, as F2 says. Without one it moved after about 3 s, except as described under "The cost".
- **Holders under faults.** 18 holders hopped among six gateways of three releases for 150 s, while gateways and the masters of a mixed cell were killed and paused. There were 6,981 renewals. No session expired, no lock moved while its holder lived, and every lock moved within 42 s of its holder's death.
- **A woken gateway's backlog** of one to eight calls ended no grace period, in 8 cases of 8. An earlier run was void, because the end of the harness's shell sent SIGHUP to the frozen gateways.

## The cost

The recorded cost is real and correctly described. Under a new master, a holder that moved to an earlier release's gateway from a new or an older one, and then died, kept its lock for 36 s. Under either earlier master it was 3 s.
Part of it can be avoided. In a patched build, `noteContact` asked whether the session's highest stamp (`lease.stamp`) is a gateway's, and not the first of its contact. Holders that came from a new gateway then lost their locks after 2.7 s. The master's scripts passed with that change; the simulator was not run.

## The script `contact_other_clock`

It is as strict as before. Its first case now allows 15 s of renewals where it allowed 18, its second is unchanged, and its fourth takes over the second's check of the distance between stamps.
It fails if the fix is undone, if the exception is removed, or if that distance is made 0.9 or 1.25 leases. Seed 9517584 fails with the fix undone and passes with it, and no oracle was changed.

It has one gap, which the scripts for contacts had before too. No test of the master notices if overtaken stamps are excused from waiting a whole lease of the master's own time.
A fifth case closes it: a gateway's overtaken KeepAlives, stamped 29 s apart, that arrive within 5 s. The holder keeps its lock in that case today, and loses it with that mutant.

## Later commits

Up to `9a72275a`, none changes the simulator or an oracle. The only change to the core is the accessor `Session.GraceLeft`, which was read and not tested.

## Not tried

TLS, leases of the default length, handovers, and the rule of dialling in `d7202186` were not tried. By reading, a cell whose lease and grace period add up to less than 24 s has that rule in force from the first dial.
