# `roll` left out a proxy that was cut off

**Found by** a lead from an independent test of the operator's tools, which we then reproduced on the real programs.

**How it showed.** A proxy had been cut off from its cell for six seconds. `bastion roll proxies` ran no command for it, and exited with 0.

**Cause.** The plan had only the proxies that the master heard in the roll's first two seconds.

**Fix.** The plan also has each proxy that a replica remembers, if it still answers as this cell's and has no master (`admin/cutoff.go`). The roll stops there unless it serves after its restart.
A proxy that is first listed during the roll is added to its end.

One that neither the cell nor the operator can reach looks like one that was retired, and is left out, as is one that every replica has forgotten in a restart.

**Tests.** `TestARollIncludesAProxyThatIsCutOff` and `TestARollTakesInAProxyThatIsListedLate`.

**Cost.** The roll greets former proxies' addresses, for up to 2 s. A proxy that is started during a roll is restarted too.
