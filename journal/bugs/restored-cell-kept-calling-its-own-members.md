# A restored cell took a host name for one machine

**Found by** an independent test of [the fix for kept addresses](old-cell-served-at-kept-addresses.md), and then by one of our first fix here.

**How it showed.** The backup had host names.

- The new cell had the same machines by their IP addresses. Five idle replicas made over 100 handshakes in TLS a second, with one another.
- The new cell kept the names, on new machines. The names were then put back, or led to both machines. The old cell was started, and both took writes.

**Cause.** An old address was spared just while there was a connection to a member whose address had the same text.

**A wrong fix.** We first also spared a name for a minute after a member had answered there. An old cell to which the name then passed took writes for 45 s.

**Fix.** A replica looks up each name every second, and calls each machine that it leads to. It spares a machine where a member has answered, for a minute, and only while the same connection to that member lasts. Texts are no longer compared.

A test of that found a regression: with names that appear only as their machines start, as containers' do, the old cell took writes for up to 1.6 s. We then looked up a name with no answer at each heartbeat. The next test found the same for a name that keeps its last IP address meanwhile.
So a name is now looked up at each heartbeat unless members answer at all its machines. At first a stranger counted too, and one that had left let the old cell serve for a second.
Only scripts on the real programs show that `keepCalling` reports this rightly; no test in CI does.

**Tests.** `TestRestoredCellSeldomCallsAnOldAddressThatLeadsToAMember`, `TestANameWhereNobodyAnswersIsFollowedWithinAHeartbeat` and `TestEachMachineIsCalledForAsLongAsItsNameLeadsThere`.

**Cost.** For eight days, each replica looks up each old name once a second, or ten times if no member answers there: five absent names and three search domains made 1,150 queries a second in all. An old cell can serve for that second, if it starts just as its names move from running members, and for up to 3.5 s if a name server is silent. The cell's own proxies, if they have the old addresses, are called ten times a second.
