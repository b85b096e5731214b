# A check of the arguments that no fix is possible

A model that wrote none of the code checked the README's known issues and the guarantees against `a823b56e`.
Only the restore was run. The rest is from reading, no fix below was built, and the costs are estimates.

| case | does the argument hold? |
|---|---|
| A restore out of reach | Only across a partition. Two cells in full reach of each other both serve. |
| Former members' images | For an image that runs an earlier program. The rest cannot be detected, but could be refused. |
| An address without an id | For one address or a name. For a bare list it is a choice of availability. |
| A mistake that a majority share | Yes, for a new entry. |
| A flipped bit | In a client or the master. Not in a proxy. |
| A client's stopped clock | Yes, until something outside corrects the time. |
| Jobs of `bastion lock` | As a limit of signals. Parts could be closed for some users. |
| Proxies' clocks, and a suspended voter | They are costs of the design. |
| A failed sync without a journal | No. |

## A restore

`checkStopped` asks the backup's members once, during `restore`. After that an old replica halts only if it calls an address that the new cell has taken. The new cell never calls the old.

A cell of one was backed up, stopped, restored at another port of the same machine, and started again. Both cells took writes, and both still served 20 s later.
Of 20 reads with `ID@OLD,NEW`, 9 gave the old cell's value and 11 the new one's. While the old cell ran, `restore` did refuse.
The guarantees cover this ("never meets"), but the README's "out of reach" and "cannot detect" do not.

| what could be closed | how | cost |
|---|---|---|
| The old cell returns at its own addresses. | The restored cell keeps the backup's addresses, and its master greets them every few seconds. `haltIfSuperseded` then applies. | A saved list and a greeting. The old cell serves until the next one, so this bounds the harm and does not end it. In TLS they must share an authority. |
| An address leads to both. | With an id, `Census` takes the first match. It could finish its round, and prefer the cell that `Supersedes` the other. That halts nobody, so a lying client does no harm. | A wait at the first dial, if an address is silent. |
| Every member has moved since the backup. | `restore` also asks the addresses in `--cell`. | A few lines. |

A partition remains. To close it, every cell would need a lease from something outside.

## Former members' images

An image that runs an earlier program is beyond any fix. But on a disk from before cell version 4, this release chooses to elect with no proof, going by the files' times (`LogModified`, `hasExpired`).
It could take every log with no stamp as expired, a sole voter's too. That would close `TestRecentChangeUnderAnEarlierReleaseIsNotProtected`, and copies with new times.
The cost is a vouch when most machines of a cell reboot while it is still at version 3, by default for an hour after its upgrade. The guarantees already say that P7 wins over P10.
[The journal](../old-disks.md) rejects this as a replacement for the founders' rule, and does not weigh it as an addition.
It has [since been built](../bugs/undated-logs-elected-in-their-past.md), except for a sole voter.

## An address without an id

A newcomer with one address or a name has nothing to tell twins apart by. Only requiring the id would close that, and it would break every setting that lacks one.

A bare list has more. `Census` counts a silent address for a cell that lists it. If only answers counted, a cell that answers at a minority of the list would never be meant.
A client that reaches only a minority of its list would then wait, against P10, unless it gave the id.

## A wrong state

- **A majority's mistake in a new entry** looks like a right result. Only a second implementation could tell.
- **The last 0.2 s** could be closed by answering only once the confirmation is on the disks. Every change would wait for two commits.
- **"There is nothing to compare it with"** is untrue in a proxy. Requests and answers have checksums from end to end (S4). A `Renewal`, an `Invalidation`, and a reply's revision, grant and results have none.
  `lease.accepts` takes a lease of any positive length, so one flipped bit can lengthen a holder's belief. The master could sum results, names and leases' lengths, for a field and a CRC each. What a proxy itself decides would stay unchecked.
  **This has since been [closed](../bugs/altered-renewal-lengthened-a-lease.md).**
- **Derived tables** could join the sum, at the cost of a cell version and of work in every change.

## A client's stopped clock

A cache hit that asks nobody cannot know of the stop. But when a guest agent or time daemon steps the wall clock afterwards, `steadyClock.elapsed` sees that, and counts it only if the kernel reports a suspension.
A client could take a step forward as the end of its leases, and renew at once. That costs a round trip and a brief jeopardy at each step, and leaves the time before the step.
**This has since been [closed](../bugs/step-of-the-wall-clock-ended-no-lease.md),** without the jeopardy.

"Its sequencer is still refused" protects locks, and not cached reads. Only reading without the cache protects those.

## Jobs of `bastion lock`

The code does what the argument says, and [six prototypes](../bugs/job-outlives-holder-and-guardian.md) were tried. But "no fix is left to try" is too strong:

- **A PID namespace** ends a job that has no watcher left. It was rejected for its costs: PID files, and signals to the outside. It could be an option for jobs that need neither.
- **logind's delay inhibitor** would let the guardian freeze a job before an ordinary suspend. It was set aside because it misses other suspends. It costs a D-Bus client.
- **A BPF program on the job's cgroup** could drop its packets once the boot clock passes a deadline. It needs no live process, and holds from the moment of waking. The journal does not consider it. It needs root, and does not stop writes to files.

## Other exceptions

- **Proxies' clocks and memory.** A proxy times only its own waits (C10, C12), so a clock that stops is safe there. A fast one is covered by the assumption on rates. Its index has a sum. To remove the exception is to give up wide invalidations.
- **A suspended voter** must not count, since the others may elect without it. That costs service, and never an answer.
- **A file system without a journal** is only assumed away: nothing checks the data directory's. A replica could refuse to start on one that it knows to lack a journal. That costs a probe for each kind, since ext2 and ext4 share a magic number, and a flag to override it.

## What the developers made of it

All three parts of the restore [are built](../bugs/old-cell-served-beside-a-restoration-elsewhere.md).
