# An upgrade turned on a setting that had been commented out

**Found by** an independent test of the runbook.

**How it showed.** A unit had `BASTION_RAISE_AFTER=never`, continued over a comment with `20s`. After the upgrade it had `20s`, and the cell's version rose for good. Indented lines, and lines continued with CRLF, were dropped.

**Cause.** `send_unit` joined lines with their comments still in them. systemd first drops comments, indentation and carriage returns.

**Fix.** It does as systemd does.

**Test.** `TestUpgradeReadsAUnitAsSystemdDoes`.

**Cost.** None.
