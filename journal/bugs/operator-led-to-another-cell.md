# An operator's command was carried out by another cell

## How it showed

Torture's seed 9000000 failed to recover. Its `member remove` and `member add` seemed to have reached a restored cell of the same name, though they were given only the first cell's addresses.
That was at first taken for a fault of the test. The cause was found by reading the code, and a directed test then showed it at once, in `a02c09d` too:
`bastion member remove`, given the address of a replica with an empty disk, removed a member of the other cell.

## Cause

A command first asks any given server for status, and then calls the master that the status names, with the cell's id. A replica with an empty disk has no id yet.
It passes on what it hears at the addresses in its `--members`, and one of those had passed to the other cell. So the command called that cell's master with no id, and was let in.
The same could hand over, evict, vouch, raise the version or take a backup in the wrong cell. We thought that clients were safe, and [they were not](client-led-to-another-cell.md).

## Fix

A command acts on a status that has no id only if the operator has given every address in it (`admin.Cell.mayActOn`). Otherwise it asks again, at any of the given addresses.

`bastion status` at such a replica [was mended later](status-shows-another-cell.md). The command is part of the program that the operator runs, so an older program keeps this bug.

## Test

`TestOperatorIsNotLedToAnotherCell`.

## Cost

A command that is given only a replica with an empty disk, or only a proxy that has never met a master, waits until that server has joined the cell. If it times out, it says to give the members' addresses.
So `bastion vouch` cannot go through a proxy that was started during the outage.
