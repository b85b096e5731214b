# Sessions could fill every disk, and the cell stayed down

## How it showed

Found by an independent review.

On disks of 400 MiB, a principal with no rights read the same long names in 218 sessions. In 10 s every disk was full. The cell
was still down after the client had left, and after a restart. Errors remembered for request 0, and remembered grants, did the same.

## Cause

One weight stood for both memory and disk, and it left out things that are stored: an interest's name, the error of a request
numbered 0, and a grant's path. Comparing every kind of state with its weight found more:

- The interest log was compacted by the number of its events. Long names could come and go among many short ones that stayed.
- What was on its way through the log was not counted, so one burst could pass the pool several times over.
- A principal that had used its share could still fill its old lanes with errors.
- Cancellations and the principal's name were not weighed.

## Fix

- Everything has two weights, and there are two pools (`state/memory.go`, `master/memory.go`).
- The interest log is also compacted by bytes, at a pace that keeps it under four times what it needs. An interest weighs that much.
- The master counts what it has admitted, at the most that it may add.
- Past a 64th of the pool in text, a principal with no room makes one change at a time, and its errors are brief.
  An independent review then found [ways past that](one-principal-overfills-the-pool-for-sessions.md).
- A store that makes room counts the sessions among what is live.

None of this changes what an entry does or an audit hashes, so it holds at every cell version. Sessions can no longer take the
store past its half of the disk, and when they end, the next entries drop their pages. An independent review had the previous release
fill three disks of 400 MiB, and then upgraded the cell. It took writes again after 60 s, when the sessions had expired, with no operator.

## Test

`TestWeightsCoverWhatIsStored` and `TestInterestLogKeepsToItsWeightAndIsTheSameOnEveryReplica` in `core/state`;
`TestABurstCannotOverfillThePoolForSessions`, `TestErrorsInOldLanesCannotOverfillThePoolForSessions` and
`TestTheMainJobFitsTheAdvisedReplicas` in `core/master`.

## Cost

The main job fits the advised 13 GB. A million sessions need about 40 GB of disk, where 16 were advised, or they stop caching
sooner. An entry holds fewer names of over 50 bytes. A new interest or a change costs the master a few more map lookups.
There is a new metric, `bastion_session_disk_bytes`. No format or protocol has changed.
