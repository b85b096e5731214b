# Old reproductions against cell version 4

An independent review ran the reproductions of earlier bugs on real processes, up to about fifteen at once on five crowded cores.
All 26 runs for this release's faults passed, twice. Of the 119 scripts for the bugs of `a02c09d`, 101 were run whole, and one in parts.
A whole one that failed was run on `b30bd03c` too, or else a like one was. After the fixes below, 85 of the 101 pass, as does the test of a busy process's clock.

## What broke

- **An operator's command with `--pin` at a follower timed out,** where `b30bd03c` served it by dialling the master regardless. To ignore the flag again would break its promise.
  So the follower now carries the call in a tunnel, which an administrator may now ask for (`9661d634`). A proxy carries none, and a tunnel leads only to the master: the changelog has those breaks.
- **A hand-written client of the frames hung.** The frame's checksum looked like a `fixed32`, a kind of field that the protocol had never used.
  Another review made it a `fixed64` for a reason of its own, and both scripts then passed. No test of ours keeps it so.
- **A power cut during a start had a sound directory set aside,** at the 19th cut of a random run. No write was missed. Pebble removes its old marker before the new one's name is durable,
  and the disks of that script may keep any of the unsynced names. The cause was inferred from the error and the place of the cut. `TestMarkerIsDurableBeforeTheLastIsRemoved` shows that order, on `b30bd03c` too.
  The fix (`9ab5ad1d`) costs one more sync of the folder for each new manifest, which was not timed. Then 60 cuts held.

## What still does not pass

| | scripts | why |
|---|---|---|
| as on `b30bd03c` | 1 | In an outage each idle client dials 0.85 times a second, and the script allows 0.4. Both releases made 1,692 dials. |
| | 3 | Their change of members is refused or never made. |
| | 3 | Checksums keep them from planting a wrong state. |
| | 4 | They expect the guardian to be the holder's only child. Copies that find it by name pass; one of those first crashed in its own set-up. |
| | 4 | They need a file that has moved or gone, or make no folders for the runbook. A copy of the last, with its folders, passes. |
| changes in the changelog | 1 | Half of a bare list of proxies is not running. With the cell's name it passes. |
| | parts of 2 | A third of five voters is replaced within ten days. A restore is made beside its living cell; with `--as-copy`, 36 cuts hold. |

Not run: fourteen of a hostile tenant, mostly floods; the fork chain; one about a mutant's test; the accepted price of repeated elections; and power cuts in a raise from version 1.
