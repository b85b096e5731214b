# A stray cell answered a bare list

**Found by** [an independent review](../runs/review-of-versions-and-addresses.md), with the two cases below.

**How it showed.** A cell of five lost two machines, whose addresses went to another cell. Given those two and one of the first cell's, 12 commands of 40 read from the first.

**Cause.** To spare a greeting, a caller believed the first server whose cell listed every address. Dead members are listed too.

**Fix.** A replica's welcome names the members that do not answer it. If its cell has no majority of the list without those, the caller greets them first, in Go and in Python. All 40 then read from the right cell.

**Tests.** Three cases of `TestWhichCellIsMeant`, which Python runs too, and `TestWelcomeNamesTheMembersThatDoNotAnswer`.

**Cost.** A caller with no id, half of whose addresses are hung members, waits one round more. A proxy that stands alone, or a replica of an earlier release, names no silent members, and is believed as before.

## A twin wins by its name

We repeated this: with `prod@A,B,X`, two hung members and another cell called `prod` at X, the command read from X. With the id, or a bare list, it waited.

It is not fixed. The caller gets the very same bytes if X is its own cell's, and A and B are hung balancers, or were members once.
P10 promises service within 5 s then, and `TestNamedCellIsSoonFoundFromFarAwayBesideHungServers` holds it to that. Only the id tells the two apart.

## Old images serve new clients

A replica's own proxy serves from a master of `b30bd03c`, as an upgrade needs. It also did so while its disk was empty, for any such master at its `--members`.
Now the replica must first have joined that cell (`TestReplicaThatHasJoinedNoCellServesFromNoOldMaster`). And an empty disk [no longer helps such images to elect](earlier-release-counted-an-empty-disk.md).

If a whole cell of images elects, and admits the new replica as one of its members, every disk and message is just as in an upgrade. To refuse that would be to refuse the upgrade.
