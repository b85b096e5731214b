# A second independent review of identity, and of audits

It attacked the last changes to `internal/core/consensus` as of `fed3428` (suspect memberships, an operator's vouch, a log at its bound), the
master lease together with admissions and changes of membership, and the audits of `internal/core/node`. It reproduced no lost write and no second master.

## Reproduced and mended

| what happened | why | test |
|---|---|---|
| In a cell of three with one down, two replicas differed in one session. Both were in doubt, and some seconds later the damaged one served. | Each new master began the audits again at the first session, and the two handed over after every few audits. The doubt ended by a count of audits, none of which had returned to that session. Audits now go through the sessions by ID, a successor carries on from the last, and a doubt counts sessions. | `TestDoubtOutlastsAuditsOfOtherSessions` |
| A whole cell halted over an audit in which three of five voters had agreed. | A replica that lagged applied the audit together with a later removal, and judged it by the four voters that were left. A committed entry now carries its own voters. | `TestAuditIsJudgedByTheVotersOfItsTime` |
| A truthful vouch for a majority did not free the cell, and status asked for a vouch as if none had been given. | The vouch came before the replica had heard of an admission of its own earlier run, which it cannot tell from a copy's. That rule stays. Status now names the replica to vouch for again. | `TestStatusAsksAgainForAVouchThatCameTooEarly` |

## What held

These histories were written for the review, and were not kept.

- **Vouching.** After random faults, two of five were lost for good and the rest restarted. A vouch 2 s later freed all 300 cells. A vouch at the
  very start left 3 of 300 waiting, and a second freed them.
- **Growing with the final `--members`.** Cells of one and three were grown toward three, five and seven, and at each size the master, the newest voter, two voters or
  all were restarted. A cell waited only while it was small enough to be suspect. Status then said so, and vouching always freed it.
- **The lease.** 2,500 histories of cells that grew and shrank between one and five members, with handovers, quick restarts, pauses, partitions, drifting clocks and
  unequal timeouts. No two leases overlapped, and every cell recovered.
- **Full logs.** 1,500 histories with the bound lowered to a few KiB, stores that stopped flushing, restarts and bad disks all recovered. So did three real
  processes that were killed with 2 GB in each log, and a master that was killed alone with as much.

## Two tests that had been altered

- `TestPowerCutAsLearnerIsPromoted` is stricter with its new delay. With a learner promoted before it is proven, it fails at 50 seeds of 50. With the old delay it now fails at none.
- `TestCarelessReleaseHaltsAndLosesNothing` has the same assertions. It fails if any majority may have a replica set aside, and also if unnamed builds share a name.

## Left

- A master whose store does not flush stays in office once its log is full, and serves nobody until it is restarted. This was known, and costs service only.
- From reading only: an audit hashes the sessions that it names until it has used its room, so sessions with very many interests can keep those after them from being hashed.
- From reading only: digests are kept by the member's name. A joiner that takes a removed voter's name, and replays an audit from before the removal, would be counted in its place.
