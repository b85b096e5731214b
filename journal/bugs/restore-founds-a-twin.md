# `restore` founded a twin of a cell that served

**Found by** an independent test of the operator's commands.

**How it showed.** A restore was repeated on other machines with the same name. Two cells then served under one id, and the second lacked a write.

**Cause.** Any server with the new name at the backup's addresses was taken for a fellow founder.

**Fix.** Its address must also be among the new members, as the backup spells it or as it does itself.

**Test.** `TestRestoreFoundsNoTwinOfACellThatServes`.
