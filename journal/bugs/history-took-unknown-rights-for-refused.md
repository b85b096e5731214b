# The history took a right that it could not judge for one that was refused

**Found by** an independent check of a record of requests, and an independent test of the history.

**How it showed.** Once a list's old versions had been trimmed or purged, a reader who was in it all along got none of her events, no gap, and exit status 0. `get --at` said that she had had no right. So did a replica that was still copying its history, though the others had it all.

**Cause.** Past rights come from the events that replaced lists and ACLs. A version that was not found counted as absent. Rights were also judged before holes.

**Fix.** A right is yes, no or unknown. It is unknown if the version has lost its contents, if a hole or a trim lies where it would have been replaced, or if a ZooKeeper ACL was too long for its event. An event whose right is unknown becomes a gap, and a read of the past is `MISSED`. The proxy asks other replicas about both. A replica that is copying says so before it judges any past right.
A directory that did not exist is judged by the nearest above it, as the node of a lock is.

Not chosen: keeping lists' old members through a purge. They are the purged contents.

**Tests.** `TestAReaderIsToldOfEveryEventThatItMaySeeAndGivenNoOther` (against a model), `TestAReplicaThatIsCopyingRefusesNobodyARight`.

**Cost.** Such a gap tells one who may read a node now that something happened at those revisions, though she may have had no right then.
