# Review of the fixes that earlier reviews made

An independent review checked the fixes and changed tests of the reviews of [fitness](review-fitness-fixes.md), [the guard](review-guard-fixes.md),
[the fronts](review-front-fixes.md) and [the upgrade](review-upgrade-and-edges-fixes.md). It had four cores of a busy machine and under half an hour.

## What broke

[A master that was still at fault when the network healed](../bugs/healed-network-deposed-its-master.md#review) stayed for up to 6.5 s, in cells of three, five and seven. It now goes within 4.6 s.

## What was only read

No fault was found in the guard's six fixes, the rule for a stuck store, the hold on compactions, the removal of unused stores, retries in a race of dials,
the callers' shared rate, or the check of operators' requests. No other place was found that prints a request as text. An attempt to fuzz that check did not finish.

The lists of members still have these limits. None bears on safety, and none was run.

- A replica that is restarted with an out-of-date list supports a copy at the old address, since an operator would move a member back in the same way.
  The copy's own list counts too, so in a cell of three one such replica is enough. The combined faults restart replicas with the present list before they start a copy.
- The same holds for a replica that has not been restarted since a member was moved. The member moves back once the copy stops, because a majority still list its new address.
- A replica whose log is from before a replacement drops the old address as it catches up, even if it was started in order to move the member back there. It needs another restart.

## Changed tests

| test | verdict |
|---|---|
| `TestSessionChoosesItsLease`, with a grace period of 5 s | **It was weaker:** it passed with a master that gave every session a grace period. But the old form was wrong, since a stall of 1.5 s failed it. The new `TestSilentHolderWithItsOwnLeaseGetsNoGracePeriod` has the old minute, and fails with that master. It tries up to three holders, and is skipped if all keep their locks and the machine has stalled. |
| `TestHiddenProxyDrainsThroughTheBalancer` | As strict as the new way of dialling allows. It fails if a client tries the replicas first, tries only them, or tries them at once. It passed 45 times under the race detector, and its oracle never objected in four runs of 100 s in which the clients were stopped for over 100 ms again and again. |
| `TestResignationPassesTheLeadOn`, with a lease of a minute | As strict. It has no fault, and waits for no expiry. |
| `TestDialOutlastsASessionThatDiesBeforeItsFirstRenewal` | As strict. Only a mutex was added. |
| `TestBusyOwnersShareOneRate` | The rate follows the fix, and the tolerances are the same. |
| `TestBusyMasterStaysThoughItsProbesAreLate` | Stricter. It has the original link, and its first 5 s are the original test. |
| `layers_test.go` | `grpcfence` may import the protocol buffers package, which gRPC needs already. |
| The lab's simulated sessions repeat an open with the same nonce | Right, since that is what makes it a repeat. The number and timing of requests are the same. |

This review's own two changes were read independently afterwards. The shorter pause applies only to a follower that answers no probes. The new test of a silent holder skips only if three holders in turn
keep their locks and the process saw a stall, so on a quiet machine it is as strict as the test that it replaces.
