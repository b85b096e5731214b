# A roll restarted a replica seconds after another had died

**Found by** an independent test of the operator's tools.

**How it showed.** The operator could reach only a proxy. A replica crashed, and 2.5 s later the roll stopped a second, so a cell of three had no master.

**Cause.** `Take` checked the status and then claimed each replica. A claim that is not answered takes a second.

**Fix.** Only a status from after the claims lets the roll go on. If that shows a fault, the claims are made again.

**Test.** `TestRollGoesByAStatusFromAfterItsClaims`.

**Cost.** One more status for each server. A death that no status shows yet can still coincide with a restart.
