# A mirror kept a wrong count of unreadable nodes after an upgrade

**Found by** the recorded check of clients' requests.

**How it showed.** A new client's mirror had been served by a master of `10c139ec`. After the upgrade it still said that it lacked nothing when it did, or the reverse.

**Cause.** That master's pages do not say when a node becomes readable or unreadable, and nothing made the mirror count again.

**Fix.** A master now marks its pages. A mirror in Go or Python that has had an unmarked page reads its subtree again at the first marked one.

**Test.** `TestAMirrorCountsAgainOnceTheMasterIsUpgraded`.

**Cost.** Two bytes in a page. A mirror reads again each time that the mastership passes from an earlier release to this one.
