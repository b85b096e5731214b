# A cell at version 1 had no cap

## How it showed

Found by earlier work on the project, which listed it as a limit.

The documents admitted it. Until an upgraded or restored cell was raised to version 2, one tenant's small files could fill every replica's memory.

## Cause

Entries carry the cap only from version 2, and nothing else checked it.

## Fix

At version 1 the master checks the cap when it accepts a change, and logs a refusal in its place, which that version already understands.
The changes that are on their way at that moment can pass the cap, by as much as they create. The other weaknesses of version 1 remain: see the README's known issues.

## Test

`TestACellAtVersionOneKeepsToItsCap` in `core/master`.

## Cost

At version 1 the master drafts each change once more. A cell that is over its cap refuses growth from its upgrade on, and no longer only once it is raised.
