# Clients stayed in a cell that their proxy had left

Found by an independent test of the operator's tools. A proxy found its cell's restoration, and hung up. A client that had been given only that proxy had learned the old cell's replicas from it, and went on there with its locks.

**Cause.** The proxy kept its reason to itself, so it looked like one that had crashed.

**Fix.** It says why, in fields that release 0.8 ignores: on each open connection (`ServerFrame.replaced`), in later refusals (`Welcome.replaced_cell`), and over HTTP (`Bastion-Replaced`), as the agent does too.
Go, Python and Java then leave the cell, just as if they had found the restoration themselves.
To send `ended` would have reached 0.8's clients too, but it would be untrue: the session lives on, and a change that was sent may still take effect.

**Tests.** `TestClientLeavesTheCellThatItsProxyHasLeft`, `TestLaterSessionDoesNotTakeACellThatAProxyHasLeft`, Python's `test_restoration.py`, and Java's `LeftProxyChecks`.

**Cost.** The proxy hangs up a second later. If the restoration is given up instead of the old cell, that proxy ends the session of each client that calls it, until it is restarted.

**What is left.** A client that had moved to another server learns of it when it next greets that address, within 20 minutes for each address that it was given. A client of 0.8 is not told (`TestKnownIssueClientThatHasLeftItsProxyHearsLateOfTheRestoration` shows the first).
