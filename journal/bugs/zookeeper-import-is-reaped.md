# Imported nodes were reaped

**Found by** an independent test of the operator's commands.

**How it showed.** Two nodes had gone 1.5 s after an import with `--overwrite`.

**Cause.** A container or a node with a TTL stayed one, and got the source's old time.

**Fix.** From cell version 7 it becomes an ordinary node. Below that the master refuses the import, and the plan asks it first.

**Test.** `TestAnImportedNodeIsNeverReaped`.

**Cost.** That refusal, until the cell's version rises.
