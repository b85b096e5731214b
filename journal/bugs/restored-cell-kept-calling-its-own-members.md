# A restored cell kept calling its own members

**Found by** an independent test of [the fix for kept addresses](old-cell-served-at-kept-addresses.md), which had caused it.

**How it showed.** The backup had host names, and the new cell had the same machines by their IP addresses. Five idle replicas made over 100 handshakes in TLS a second.

**Cause.** An old address was spared only while there was a connection to a member whose address had the same text.

**Fix.** A replica notes which member answers at an old address. While it is connected to that member, it calls there only once a minute.

**Test.** `TestRestoredCellSeldomCallsAnOldAddressThatLeadsToAMember`.

**Cost.** If such a name passes to an old replica while the member still runs, it is called up to a minute later.
