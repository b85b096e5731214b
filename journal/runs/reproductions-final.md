# The original reproductions, run again at `0a145a44`

Independent testing ran the reproductions of [the earlier check](reproductions-847fe01.md) against a fresh clone of `0a145a44`: 174 original runs, and 19 variants that reach a fault by steps that are still allowed.
Each ran in its own network namespace, up to sixteen at a time on eight cores of a very busy machine. All ran in time, and no script, limit or timing was changed.
**None showed lost data or a wrong answer to a client.** One showed a false alarm in a salvage's report, which was not among the README's known issues.

| result | original runs | variants |
|---|---|---|
| passes | 160 | 19 |
| stops at a step that is now refused, or at its own set-up | 10 | 0 |
| fails, as a recorded cost | 2 | 0 |
| fails, and is a bug that the known issues did not list | 1 | 0 |
| fails on shared cores, and passes alone | 1 | 0 |
| did not run | 0 | 0 |

Both reproductions of a small disk that stays full now pass, in one run each: `rewrite-that-does-not-fit-fills-disk` and `old-values-keep-a-small-disk-full`. They failed at `847fe015`, the first only now and then.

## What fails

- **A salvage can report `MISSING` for an undamaged disk after a power cut.** `power-cuts` failed for that reason, and again when it was rerun beside a few shorter runs of itself.
  With only its salvage steps it failed in four runs of four, one of them on ext4. The program of `847fe015` failed in two of two, so the bug is not new, and the earlier pass was luck.
  Two altered copies aimed the cuts at the change from one log segment to the next, noted the warning, and went on. It came in 48 of 190 reports.
  In all 38 rounds a majority of the disks held the acknowledged revision, and the restarted cell had all of 19,605 checked writes.
  From reading, the log syncs the frame that ends a segment, but only buffers the next segment's header, so a cut between them looks like a lost segment. That cause was not confirmed by a change to the code.
  Segments change very often on this script's disks of 200 MiB, so the alarm should be much rarer in ordinary use.
- **Idle clients dial 0.84 times a second in an outage,** where `outage-sets-every-client-dialling` allows 0.4. The rate is the same as before. The README and docs/upgrading.md record it as a cost.
- **A dead holder keeps its lock while elections keep coming.** In `dead-holder-outlasts-elections` it had not moved after 131 s. The README records that as the price of the grace period.
- **If all three proxies drop large packets, writes can wait just over 5 s on shared cores.** In `proxy-with-small-packets-keeps-clients:3`, 10 of 30 busy clients waited over 5 s, and up to 5.2 s.
  Rerun alone once, it passed with 2.1 s. No session was lost in either run. The earlier check saw the same: 5.3 and 10.4 s on shared cores, and 2.1 s alone.
  The cause has still not been traced, and may be only the load. No known issue describes just this case.

## What stops before its verdict

These are the same ten as before, and each stops at the same step. Every variant passes.

| reproduction | why it stops | variant |
|---|---|---|
| `grown-cell-loses-writes-to-old-images`, `old-members-flag-makes-second-master`, `sole-voter` | Growth is rightly refused. | The cell is founded with `--grow-to 5`. |
| `regrown-cell-loses-writes` | The removal of one voter alone is rightly refused. | Two are removed together. |
| `reused-name` | The same. | Another member stands in meanwhile. |
| `wrong-state-copied-by-snapshot`, `doubt-forgotten-at-restart`, `backup-copies-state-in-doubt` | The write that the script alters on its way times out, because the entry now fails its checksum. | The wrong value has the right one's CRC-32C. |
| `same-name-cell:restore` | The script's first write waits 5 s, and a restored cell holds writes for 8 s. | Its first writes may take 20 s. |
| `TestRemoveThenAddWithTwoBadDisks` | A removed member's disk is rightly refused, before the test's fault. | None. `TestElectionNeedsBothMemberships` has the case. |

## Not tried

Each pass is one run. The earlier check's [passes that show less than they seem to](reproductions-847fe01.md#passes-that-show-less-than-they-seem-to) still do, and nothing was run again at `a02c09d`.
The scripts' own controls and most of their other arguments were not run. Nor was a salvage with its cuts kept away from a change of segments.
