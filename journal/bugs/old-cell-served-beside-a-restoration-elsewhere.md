# An old cell served beside its restoration at other addresses

**Found by** [an independent check of what was said to have no fix](../runs/check-of-what-cannot-be-fixed.md).

**How it showed.** A cell was stopped, restored at other addresses, and started again. Both took writes, in full reach of each other. An address that listed both led to either.

**Cause.** They met only where the new cell had kept an address of the old.

**Fix.**
- `restore` saves the addresses that the new cell leaves. While that has a master, its replicas call them and show its ancestors, and an old replica halts, by the rule that it already had.
- With an id, a client takes a cell that has no master only after a round of greetings has found none that has. Otherwise it kept to the halted cell, or to an old proxy, and hung.
- `restore` also asks the addresses of `--cell`.

No model was made: a halt is a crash, which the models already allow at any moment.

**Tests.** `TestOldCellHaltsBesideARestorationAtOtherAddresses`, `TestRestoreIsRefusedWhileTheOldCellServesAtTheCallersAddress`, and a world of `TestWhichCellIsMeant`, in Go and Python.

**Choices.**
- The addresses are in a file, and not in the log's position, so no format changes.
  A test of the fix found that a second restore forgot the first cell's addresses too. It now takes them from the directories beside its own (`TestSecondRestoreKeepsTheFirstCellsAddresses`).
  They were lost once every founder's disk had been replaced, until [members passed them on](old-cell-was-forgotten-with-the-founders-disks.md).
- A call verifies no certificate, and believes nothing that it hears. At first it did, and a test of the fix found that an old cell which had been revoked was never halted (`TestARevokedServerCanStillBeToldWhoWeAre`). Whoever has such an address learns the caller's certificate and the cell's ids.
- Attempts overlap. Where packets had been dropped, a call waited for TCP, and the old cell took a write in 7 starts of 12 (`TestAMachineThatDroppedPacketsIsReachedWithinAHeartbeat`).
- The halt is not saved. A restore may be given up in favour of the old cell, and a restart of that must then be enough.
- The calls never end by themselves, since a cell of one has no log that expires. They become rare.

**Cost.** A rehearsal without `--as-copy` halts the real cell, with its data whole, until the rehearsal is stopped and the real one restarted.
For eight days each founder dials each old address ten times a second, which is less than it dials a member that is down. In an outage, a new client with an id greets up to nine servers before it settles.

**What is left.** An old cell that is cut off, that has moved since the backup, or that runs a release which ignores the call. It can also serve until the next call, which after eight days may be a minute away.
To close those, every cell would need a lease from something outside it.
