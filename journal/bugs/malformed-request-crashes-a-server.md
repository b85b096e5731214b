# One malformed request crashed any server

**Found by** an independent test of the guards of `10c139ec`. A request with both a read and a change of 4 KiB killed the replica or proxy that got it.

**Cause.** Only the master validated requests. The relay queued this one as a change, and then looked for its read in a cache that the queue of changes lacks.

**Fix.** `Relay.startCall`, where every port's requests enter, validates each first. An invalid one whose checksum is wrong is refused as altered, so that its client sends it again.
The master still validates too, since a proxy may be old or stolen.

**Tests.** `TestARequestThatAsksTwoThingsIsRefusedAtOnce`. `TestOddFramesStopNoServer`, `TestOddCallsStopNoServer` and `TestOddPacketsStopNoServer` send seeded odd requests through each port to a master.
Many of the relay's tests used an empty change to stand for any, and now use a valid one.

**Cost.** One validation for each request at its proxy, which was not measured.
