# The reproductions, old data and two open cases, at cell version 8

An independent test ran these on the real programs, each in namespaces of its own. Its tester had written none of the code, and then wrote the two fixes below.

The first pass was at `fc794137`. The last was on the release's code, `508c152f`, and found no loss or wrong answer, and no bug that had come back.

## The last pass

It ran on six cores: most scripts six at a time, and the twelve that had [failed on crowded cores](#on-crowded-cores) alone on four.

| what | result |
|---|---|
| 175 reproductions | 143 pass unchanged, and 29 as [mended copies](#mended-copies). Two fail as documented limits, as in the first pass. One could not set up. |
| kazoo's suite | 470 pass, 3 are skipped, and the same 6 fail. |
| Data of eight earlier programs, and the way back to `1c4515cb` | as [below](#data-of-earlier-programs) |
| A cell beside its restoration, in the clear | All 408 callers did as [below](#a-cell-beside-its-restoration). In TLS that was run at `b70c8e5f`, and not again. |
| ext4 without a journal, mounted with `noinit_itable` | 24 cuts lost nothing. |

**The one** was `empty_guard_is_no_guard`, whose cell never started. The script listens on ports from the kernel's ephemeral range, which another replica's outgoing connection can take first.
Its founding alone failed 9 times in 393, each time with `address already in use`. The failed run kept only one replica's log, which looks the same. A copy with fixed ports passed.

## Found and fixed

| what | how it showed | fix |
|---|---|---|
| A new Java client picked by chance between an old cell and its restoration. | With both serving, 12 of its first 24 connections took the old cell. | It [greets every address](../../docs/java.md#sessions-and-errors) first. A hung one now costs each `connect` a second. |
| On ext4 without a journal, `e2fsck` after a power cut could garble the log, or keep the replica from starting. | With unusual options of `mkfs`, in up to 5 trials of 8. | [Nothing is freed until the disk has it as gone](../no-journal.md#stale-names-and-inodes). |

`TestPowerCutAtEverySyncOfADropAndARefill` failed 5 runs of 30 on busy cores, for having seen no drop. It now writes until the others' logs have been cut, and passed 90 of 90. Its assertions are the same.

## The reproductions

There are 179. Four were not run, since they need `b30bd03c` or `a02c09d` to be running: `roll-over-the-previous-release-stops-the-cell`, `replica-that-goes-back-stops-every-new-proxy`,
`upgrade-refuses-a-replica-of-a-cell-just-raised-to-3` and `upgrade-refuses-an-http-holders-own-sequencer`. Nor were the controls, or the scripts of `a02c09d`'s bugs.

The first pass ran six or more at a time on four cores that were also running the rest of this page.

| bugs of | pass | pass once mended | fail on crowded cores, and pass alone | fail, as a documented limit |
|---|---|---|---|---|
| `1c4515cb` | 8 | 2 | 0 | 1 |
| `10c139ec` | 97 | 25 | 11 | 1 |
| `b30bd03c` | 27 | 2 | 1 | 0 |

**The limits** are in [Limits](../../docs/limits.md#costs-of-the-design): one empty disk of three needs a vouch after a power cut, and a ZooKeeper event waits for a rare ping.

Several scripts of imports pass because the import that did the harm is now refused. So does `set-acl-and-import-in-one-commit-destroys-the-cell`.

### Mended copies

Nobody has checked these mends.

| scripts | what had changed | mend |
|---|---|---|
| 17 with barriers, or that share a program with those | `Wait` takes a round. | Each phase gives its number. |
| 3 that restore | `restore` needs `--replace`. | They give it. |
| `restored-cell-holds-ephemeral-files-a-second-time`, `pings-behind-held-writes-are-not-read` | That, and pongs wait their turn, so a slow call costs the connection. | The client reconnects, and must keep its session. **The second asks less than it did,** since its promise was withdrawn. |
| `import-run-again-has-items-done-twice`, `zookeeper-import-cannot-be-run-again` | An unfinished import shows nothing. | It is stopped once `import --list` has it, must show nothing, and is run again. |
| `import-gives-a-queue-its-items-out-of-order`, `zookeeper-import-fails-beside-one-bad-server` | Such nodes are never merged. | The target does not exist. |
| `acl-then-import-sets-every-disk-aside` | Version 8 refuses its commit. | `1c4515cb` founds the cell, which today's program then runs at version 7. |
| `runbook-erases-every-replicas-zone-and-settings` | The runbook's job has another name. | It looks for that. |
| `copied_witness_is_trusted` | A killed replica's tmpfs is busy for a moment, we infer because `memory-holder` still maps the witness. | `umount` is repeated for up to 5 s. |

### On crowded cores

These time what they see, or load the cell. Each was then run once more, unchanged and alone on the four cores, and passed. We put the failures down to the crowding by that alone, and traced none further.

| script | crowded |
|---|---|
| `restarted-cell-replays-for-over-5s` | A write waited 9 s, and five sessions of 3 s were lost. |
| `clients-are-sent-back-to-a-stalling-proxy`, `flapping-proxy-keeps-its-clients-over-5s` | Writes waited 6.5 and 5.3 s. |
| `write-waits-for-a-closed-session` | One write of eight waited 2.1 s. |
| `short-lease-is-lost-at-three-hung-servers`, `gather-of-many-reads-loses-the-session`, `python-client-in-tls-loses-its-session-beside-busy-threads` | Python's sessions of 3 s were lost. |
| `watchers-of-a-busy-file-are-told-twice-as-late`, `large-directory-cannot-be-listed` | Their writes got `ErrOverloaded`. |
| `fleet-is-lost-after-the-servers-stop-stalling`, `thawed-master-suspends-a-voter-that-never-left`, `quota-of-writes-keeps-zookeeper-clients-from-reconnecting` | They could not set up. |

## kazoo's suite

Against a proxy of three replicas, 470 passed and 3 were skipped. The 6 that failed are those of reconfiguration, SASL and read-only mode, as on a lone ZooKeeper.

## Data of earlier programs

Each program was built from its commit, and made cells of one and of three: 642 files of up to 256 KiB, with overwrites, deletions, an ACL, a quota and a restart. Then it was killed.
Every file was compared. In place, so were some generations, and the next sequencer had to be higher.

| program | its backup | `backup --data` | in place, raised to 8, killed and started |
|---|---|---|---|
| `ea71ce9` | whole | refused | refused with advice, and the old program still runs on it |
| `926fc777` | whole | whole | the same |
| `a02c09d`, `b30bd03c`, `c0e30834`, `fa4dfec0`, `10c139ec`, `1c4515cb` | whole | whole | whole |

**The way back.** Cells of one and of three went from `1c4515cb` to today's program and back, a replica at a time with writes between, once by SIGTERM and once by SIGKILL. Then they rose to version 8. Nothing was lost.

## A cell beside its restoration

A cell of three was backed up, restored elsewhere with `--replace`, and started again at new addresses, where nothing could halt it. The command line, Python, a new proxy and Java were each given both, six times for each case, in random order.
This ran in the clear, and in TLS. Java's results are from after its fix.

| the restoration | every caller took |
|---|---|
| answers at once, or is one address of four | the restoration |
| is behind round trips of 0.2 s, or of 0.7 s (0.4 in TLS) | the restoration |
| is behind a proxy: beside the old cell's proxy, slow, or frozen for 0.6 s, even at the address of a proxy that the old cell has lost | the restoration |
| has all its replicas frozen for 0.6 s | the restoration |
| has two of three frozen, or all three behind a live proxy | neither |
| answers, but the caller gave the old name | neither |
| is frozen throughout | the old cell, as [the guarantees say](../../docs/guarantees.md#what-p13-assumes) |

A restoration that answers just as its second runs out can go either way. We did not try that, or a host name that resolves to both cells, of which Java uses only one address.

## ext4 without a journal, mounted unchecked

A cell of one ran as an unprivileged user on a loop device, with six sets of `mkfs` options, and with its directory as a link and as the root. A copy of the device was mounted with no `fsck`.
Every start but one refused, named `e2fsck`, and changed no file. That one, before the fix above, exited with an I/O error. After `e2fsck` we read everything back, which is how the second bug showed.
The mount itself [can destroy synced inodes](../no-journal.md#a-mount-with-no-fsck) on a new file system. `backup --data` can refuse an unchecked one, with the kernel's error.

`TestPowerCutsLeaveAFileSystemWithoutAJournalUntouchedUntilItIsChecked` fails with the check taken out, and passes with it.
