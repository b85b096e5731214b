# A server that was asked to stop cut off changes at its HTTP port

**Found by** an independent test of the operator's tools, which saw it once.

**How it showed.** A `PUT` that waited for a dead cacher got no answer when its proxy got SIGTERM, though a proxy's clients are to be served until they have moved.

**Cause.** Every request had one second, since watches never end. A write can wait 2.3 s for a cacher.

**Fix.** That second begins when no change is in flight.

**Test.** `TestAServerThatStopsFinishesTheChangesInFlight`.

**Cost.** A change that is stuck, or is sent slowly, delays a stop by `--timeout`, and at most 30 s.
