# `history --last` gave nothing behind hidden events

**Found by** reading, and then shown by an independent test.

**How it showed.** Behind two million events that a client might not see, its last five were none, with no error or gap.

**Cause.** The count from the end gave up after a second, and the page began there.

**Fix.** The replica returns how far it has counted, and the client asks again from there. That page also has a gap, which a client of release 0.8 shows.

**Test.** `TestASearchForTheLastEventsGoesOnOverManyCalls`.

**Cost.** Such a query takes as long as it needs, in calls of half a second.
