# The status page hid dead proxies

Found by an independent test of being on call (N90). With both proxies killed, the page said "Healthy", and that there were none. `bastion status` listed both as unreachable.

**Cause.** The page ignored `MissingProxies` and `Zones`, which the server already sent.

**Fix.** It lists both, and its headline warns of a missing proxy.

**Test.** `TestPageShowsAProxyThatHasDiedAndItsZone`, in Chromium.

**Cost.** None.
