# `roll` took a cut-off proxy's return for a restart

**Found by** an independent test of [the fix that caused it](roll-left-out-a-cut-off-proxy.md).

**How it showed.** The command restarted nothing, the network healed, and the roll printed "serves again" and exited with 0.

**Cause.** No status had shown the proxy's process, so any that was listed counted as a new one.

**Fix.** Once such a proxy is listed, the command runs again, and that restart must be seen. A run in the proxy's greeting would spare this, but the earlier releases that a roll replaces send none.

**Test.** `TestARollDoesNotTakeACutOffProxysReturnForARestart`.

**Cost.** A proxy that is still cut off at its turn is restarted twice.
