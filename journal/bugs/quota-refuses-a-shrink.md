# A quota refused to let a principal shrink another's file

## How it showed

Found by independent testing of the real programs. A principal at its quota replaced another's file of 5,000 bytes with one byte, and was refused.
[access](../../docs/security.md#acls) says that shrinking is never refused.

## Cause

A file is charged to its last writer, so the whole of the new file counted against the one who shrank it.

## Fix

If a change is over its quota, each file that it makes no larger stays with the principal that had it, as when the cell is over its cap. The quota is then checked again.

## Test

The script `quota`. An earlier step of that script expected this refusal. It now makes the file larger, and so still shows that taking a file over counts against a quota.
The simulator's model has the same rule.

## Cost

It changes what an entry does, and so needs cell version 3. A cell at an earlier version still refuses (`TestAQuotaAllowsShrinkingAnothersFileAtVersionTwo`, which is expected to fail).
