# Suspending a silent voter

## The problem

With one machine of five dead, a reboot of two others left four up and no master, until somebody vouched. By then every leader had stepped down.
No rule can survive every such pattern and also two rolled-back disks. But a voter that is *known* to have helped with no commit need not be heard.

## The rule

It is in `internal/core/consensus/suspend.go`, with the four conditions that an independent review found. Each has a control in `model/identity`.

That review waited ten minutes, and spared a machine that refuses connections. We wait 50 s, and spare none: a dead process on a live machine blocks a restart just as well.
The wait goes by pings across a change of master, or frequent handovers would put it off for ever.
It [leaves out pauses](bugs/paused-master-suspended-a-sound-voter.md), and [outlasts restarts in turn](bugs/restart-put-off-a-suspension.md).

| five replicas, one or two dead for 75 s; then | before | serving, after the machines are back (one run each) |
|---|---|---|
| two are lost, and a third reboots | needed a vouch | 1.0 s |
| one is dead, and two reboot | needed a vouch | 1.0 s |
| one is dead, and three reboot | needed a vouch | 1.0 s |

## What it trades

- A voter that was away for 50 s, and returns just as too many others fail, no longer saves the cell. With ten minutes, an ordinary reboot would not have had that effect.
- For 9.4 days some changes of voters need the operator's word: see [old-disks](old-disks.md#the-collision-with-suspension).
- Reboots in the first 50 s, and a power cut from which one machine never returns, still need a vouch.

## What failed

- **A true vouch for a suspended voter lost a commit,** in four ways in the model. It lets that voter commit with fewer than a majority of the rest, who may later elect without it.
  The word must also cover that the missing never return on their disks, that no other disk is bad, and that none goes bad until the cell is whole
  (controls `MissingVotersReturn`, `VouchBesideBadDisk`). The alternative was a salvage, which drops every lock. [A rule](vouching.md) has since replaced those conditions.
- **Two of three were suspended at once,** with sound disks (simulator seeds 150000003 and 150001725). Our first guess was that a restart had forgotten that one's return was committed.
  That can happen, so a suspension now carries the commit index. But these seeds failed until the master counted only committed admissions, its own too, before it suspends another.
- Status asked only for a vouch to be repeated, and hid that another would do (seed 150002675). It now says both.
- Seed 150003450 reported a breach of P7, and only in some runs. Both were the simulator's faults. Its wall clock drew a random number at each reading, and it took a replica
  that had just halted for a wrong state to be proven.
