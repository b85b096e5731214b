# A former reader was told that a popular name was changing

**Found by** an independent review of caches. The case of ZooKeeper's ACLs was found by reading, during this fix.

**How it showed.** A session lost the right to a name that it had cached. The next wide invalidation still went to it, and waited for it.

**Cause.** A proxy keeps its record of leave to cache until a *wide* invalidation is settled, so it relies on the master to say who may be told.
The master said "anybody" if the list had over 128 members. It also ignored ZooKeeper's ACL (A5).

**Fix.** For a long list the master names the principals of the name's present cachers that may read it. If there are eight cachers for each member,
it names all the members, which is quicker. Either is narrowed by ZooKeeper's ACL. Proxies of earlier releases heed this too.

Not chosen: always to send the whole list lets one tenant with 256 sessions have 128 KiB sent to every proxy for each name.
To name the *former* readers is shorter, but a collision of their keys would leave a cache stale.

**Test.** `TestWideInvalidationGoesToNoFormerReaderOfALongList`, `TestWideInvalidationGoesOnlyToWhomZooKeepersACLAdmits`.

**Cost.** With a long list, the master looks at up to 131,072 sessions for each name, and sends each proxy 8 bytes for each principal that it names.
