# The first fixes after release 0.8, and their testing

This covers the work from `13a468f2` until the worst of that release's known bugs had been mended. Each fix has its page in [bugs/](../bugs).
Everything ran on one crowded machine of 32 cores. Nothing was run on many machines, and no benchmark was repeated.

## Still broken

[KNOWN_ISSUES.md](../../KNOWN_ISSUES.md) has every row. These matter most:

- **Two cells or masters.** A new caller uses an old cell while its restoration is silent, or is missed by the sample (110, 111). A client that knows only a proxy goes on in the old cell (130).
  An image of a sole voter that 0.8 grew is a second master, under 0.8's program or while it is under a week old (114, 131).
- **Lost data.** A cell of one loses a damaged block's nodes (113). ext4 without a journal is not noticed beneath an overlay (129). The history can lose events (121 to 124), and `revert` can skip a file or bring back an item (116, 132).
- **A power cut.** No session of this release's clients was lost in the script, but 5,784 of 16,000 of 0.8's were. From 7 to 22% more handshakes are made than there are clients.
- **Flow control** is not yet one design. A hurried neighbour still caps a fleet (119), and many waits for locks still hold up their principal's calls.
- **A proxy of 0.7 is not refused** in an upgrade, since its greeting is the same as 0.8's (118).
- A purge beside 0.8 erases the history and fails with `ErrInvalid`, though other such errors mean that nothing was done.
- A full disk still refuses overwrites. ZooKeeper's clients are still disconnected by a quota or a frozen cacher (68, 69). Most of the bugs of limits, and the lesser ones, were not begun.

## Fixed

- A power cut that took the proxies too: the script lost 11,260 of 16,000 sessions on 0.8, and none now.
- Two masters from a founder's image; an old cell taken beside its restoration; data destroyed on ext4 without a journal.
- Secrets that feeds, reverts, agents and Java gave away.
- A full cell that freed nothing; a proxy that ZooKeeper's readers killed; a slow replica that never came back.
- Wrong results of `revert`, the history, mirrors and operators' steps.
- Java's connections, the agent's, overloaded clients, and a mirror that never caught up.

The scripts for those, but for the power cut's, were run again together late in the work, and 35 of 36 passed. The other wants an administrator to delete another session's ephemeral file, which P6 forbids.
A mended copy of it passes, and an independent check found it stricter.

## What independent tests found

Ten tests made over 50 finds. Three tested release 0.8 as it stood, and made 15. Seven each read some fixes, and tried to break them on the real programs.

| tested | worst finds | outcome |
|---|---|---|
| the core | wrong wall clocks misdated the log, and hid or kept events | fixed |
| clients | Java kept a lock in a cell that had gone back; Python and DNS starved on a busy directory | fixed |
| operators' tools | a full cell sent no backup; changes of members lost the history | fixed |
| restorations and disks | a word about images outlived its command, so two masters; a proxy sent callers to the old cell; a slow voter voided elections; logins passed 5 s | fixed, but for a young image and a slow refill |
| history, revert and mirrors | a feed gave a deleted secret; **a revert redelivered an item**; **a mirror spoiled its last whole copy** | fixed, but for a revert of many lists |
| the cap, the agent and Python | **Python cached a stale listing**; **idle connections filled an agent** | fixed, but for the overlay and 0.7's proxy |
| full cells and clocks | **a right line in `revoked` stopped a cell**; **`--since` omitted events**; deletions filled a disk | fixed |
| Java and mirrors | Java tries dark servers one at a time; **a mirror stalled in a full cell** | Java's are open |
| flow control | displaced waits for locks starve their principal | open |
| the last fixes | **Java opened its session at a server that had just failed**; a mirror can still stall in a full cell | the first is fixed |

**Those in bold were made by our own fixes,** and were mended within the hour. Most came from a rule that took one more case than it had to. The fixes that landed last have had the least testing.

## Tried, and undone

- To revoke by a holder's name alone beside an unknown issuer. It revoked sound replicas.
- To pass over events that are far ahead in `--since`. A replica cannot know that it is not its own clock that is behind.
- To compare a mirror whenever its source had shrunk at all.
- To let expiry believe whichever dates span more time.
- [Credit at completion](../one-flow-control.md#step-2-credit-at-completion), which was then only a patch.

## Costs

- A session in jeopardy can last 114 s, where it was 57.
- A login waits up to 3.5 s beside a silent address. 2,000 logins at once in TLS take about 5 s on four cores, where they took 2.
- A quiet caller beside a flood waits up to 0.25 s, where it waited 0.02.
- A removal of a member waits for the history's copy. A purge takes at least 2 s, and below version 9 it fails while a replica is down.
- Servers refuse ext4 without a journal. An upgrade must begin from 0.8 at version 8.

## Tests that changed

Independent checks found these as strict as before: the restore's, the history's transcript, the mirror's, the upgrade's, and the date of a master that is cut off.
Torture of Java had up to 32 violations until its bridge was changed. An independent check kept the old bridge, recorded the closes that it sent, and had none.
Three tests of flow control are [narrower](../one-flow-control.md). The bounds of the dialer's scenarios were loosened, and then restored by a fix.
`TestSavesDoNotWaitForARewriteThatFreesNothing` is unchanged, but no longer notices if the check for a stuck rewrite is removed.
With the tests of 0.7's replicas went the only ones of `roll --without`, and of a rebuild that leaves the version's label alone.
