# An independent review of the gateway and the command line

The review attacked [tickets](../tickets.md), files over HTTP, `bastion watch`, `acl set`, and commands that might report success for nothing.
It also checked five tests and judges that had been changed. Each finding below was first reproduced by the test named.

## Reproduced and mended

| what happened | the mend | test |
|---|---|---|
| Over gRPC a change with an unknown field took effect without it. A guard added in a later release would have been ignored by an older gateway. | The gateway refuses it, as it does in JSON and as the cell does in frames. | `TestAChangeWithAnUnknownFieldIsRefused` |
| `Acquire` connects to its proxy twice. If the proxy was full or draining the second time, the caller held the lock and got `OVERLOADED`, which means that the call did nothing. | With a ticket, a refused connection is `UNKNOWN_OUTCOME`. | `TestAnAcquireThatTookTheLockNeverSaysThatItDidNothing` |
| Eight concurrent PUTs of a new file all got 201. | A PUT that found no file is guarded by that absence, and looks again if it loses. | `TestHTTPTellsOnlyOneWriterThatItCreatedAFile` |
| A change to a directory with children got 412 for its current ETag, with the advice to GET it again. A caller who obeyed would never stop. | It gets 409. | `TestHTTPDirectoriesHonourPreconditions` |
| `TestPeakChecksItsTrials` passed with failed writes or lost sessions, so long as the trial was also slow. | It fails. | tried with both put into the trial's figures |

## What held

Six sessions called five gateways for 100 s, through 15 handovers and 14 freezes of the master, with timeouts as short as 2 ms (3,348 retries).
In each of 1,268 rounds, two different writes raced under one ticket, each sent twice. Then three copies of an `Acquire` with `create` ran in a random lane, and
half of the time raced their `Release`. Every write's answer agreed with the files, and no claim outlived its release.

`bastion watch` followed one name through 943 bursts of changes: file to directory and back, also within one commit, new ACLs, and handovers.
Its last line always came to agree with `stat` and `ls`, and its versions only rose. Some forty mistaken command lines claimed no change that had not been made.

`TestIsolation` fails if the namespace's probe is broken, and `TestSlowDisk` if its filter is malformed; both would have skipped before. Torture's judge alters a lapse
only if the grant was asked for after its session had closed, and its stories fail if that is excused. Naming P2 for a lapse changes no verdict.
`judgeLinearizable` only reports its verdict sooner.

The Go client sends no fingerprint and cancels in its own lane, so by reading its guarantee (P8) is as it was. It pays 8 bytes in each reply held in memory. A gateway
spent 1.3 µs on the fingerprint of a 1 KiB write and 170 µs on that of 256 KiB, where a whole empty write with a ticket took 1.8 ms, on a busy machine.

## What is left

- An `Acquire` with `create` makes the file even if the claim is refused. An `Acquire` that is sent again in another lane can take the lock after its
  `Release`. The protocol page now says both.
- A PUT gets 204 although it created the file, if the file was deleted between its look and its write.
- `acl set` accepts the name of a directory in `/acl` as a list, if the caller may not read that directory.
- A GET of a directory too large for one page is not a snapshot. That is from reading, and was not tried.
- `bastion help` exits with 0 for a topic that does not exist.
