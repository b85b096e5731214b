# A salvage refused a machine only after it had stopped the cell

**Found by** reading the runbook, in an independent test of the operator's tools.

**How it showed.** The steps for choosing a copy stopped and disabled every replica, and then refused a machine whose data was outside `/var/lib/bastion`. The other two jobs that salvage did check that first.
All three found only after the stop that a machine's settings named another cell. `salvage_all` failed in each case, so no job restored without that machine's copy.

**Cause.** Only `salvage_all` made all those checks.

**Fix.** Each job first runs `may_salvage`, which shares them.

**Test.** `TestNoSalvageStopsACellOfWhichItWouldSkipAMachine`.

**Cost.** A few more calls of ssh.
