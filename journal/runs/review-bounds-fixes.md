# An independent review of the bounds on what one caller can make a cell store or pass on

It covered the weights of sessions, the `laneBar`, the cap's reserve, the links to proxies and the pacer of large answers.

## What broke

- **One principal could fill the whole pool for sessions**, in five ways: [the bug's file](../bugs/one-principal-overfills-the-pool-for-sessions.md). One of them stays open before cell version 3.
- **A link that was far behind left renewals out, and nothing bounded all the links together**: [the bug's file](../bugs/one-client-breaks-a-shared-link.md).

## What held

- **The `laneBar` keeps P8.** `TestChangesTakeEffectOnceWhicheverCopiesAreDeniedTheirLanes` logs any copy of any change at any time, with or without its lane, across restarts.
  It finds no second effect and no false answer, and it catches four mutants of the bar.
- **Cell versions 1 and 2 mean what they did.** Twelve new corpora of 5,000 entries, with many long interests coming and going, gave the same outcomes and audit hashes in
  this release and at `a02c09d`. In two of them the records differed, as they should once the interest log is compacted by bytes. No audit hashes that log.
- **A cell that is already full gets out by itself.** `a02c09d` filled three disks of 400 MiB by reads. After an upgrade the cell took writes in 60 s, when the sessions had expired. That was one run.
- **The workloads fit** the defaults and the advised replicas, by the weights: `TestTheMainJobFitsTheAdvisedReplicas`, `TestAMillionSessionsFitTheAdvisedReplicas`. Neither was run at full size.
- All twelve reproductions of the original bugs passed, before this review's changes.

## The tests that the fixes changed

| change | verdict |
|---|---|
| A change in a new lane expects `limit`, not `overloaded`. | As strict. It is the fix, and the old behaviour has an expected failure at version 2. |
| `TestReleaseInANewLaneGoesOnFarBeyondTheShare` runs at version 2. | As strict. `TestEveryChangeEndsThoughThereIsNoMemoryForItsLane` asks for more at version 3. |
| The simulator knows refusals for the pool, changes without a lane and kept writers. | Sound. Each is allowed only in the seeds that are short of that room, and a barred change that takes effect still fails the run. |
| With a small pool, the simulator let any failure be logged in place of its change. | No longer needed, and removed. |
| With a small pool, the workload closed a session when another was refused. | **It excused the system**, and is undone. Without it 2 of 1,200 seeds failed before the fix above, and none of 8,000 after. |
| The pacer's and the relay's tests follow new signatures. | As strict. |

Seed 1000000058 failed at `13415fd` because a client's refused changes [got through at one in each backoff](../bugs/refused-changes-drain-one-a-second.md). That fix alone makes the seed pass there.
From cell version 3 the master no longer takes such a principal's changes one at a time, either.

## Read, and not reproduced

These [were tried later](leads.md).

- Claims that were in their lock-delay when a replica restarted are charged to no principal there, until that delay ends.
- The records of locks are in no footprint, so files with the longest paths can be stored in a third more than the cap.
- Reading and forgetting ever new names is bounded by the disks' allowance, and not by a quota of writes.
- Answers of up to 4 KiB are never shed from a link.
