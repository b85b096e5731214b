# One full disk left a gap that spread

**Found by** an independent test of the history.

**How it showed.** One follower's disk was nearly full for 4 s, so it trimmed. `history` then lacked 225 of 500 events that a majority had. When the others were refilled in turn, each copied the trimmed history, and then nobody had the events.

**Cause.** The proxy asked another replica about a trim only for reads of the past. A copy chose its peer without a look at trims. Nothing ever took trimmed events back.

**Fix.** A trim only begins a page, as a hole does, and the proxy asks the others about any gap. A copy comes from the peer that has most, and chooses again at each file with trims. A replica that is below five eighths of its limit puts its peers' whole files in place of its trimmed ones, and asks again for those that it dropped.

**Tests.** `TestWhatOneReplicaHasTrimmedIsNoGap`, `TestATrimOnlyBeginsAPage`, `TestARefilledReplicaCopiesFromThePeerThatHasMost`, `TestAReplicaTakesBackWhatOnlyItHasTrimmed`.

**Cost.** A page with a gap that every replica has is made by each of them. A copy of trimmed files waits up to a second a file for a peer that is silent.
Pages are chosen, and not joined. If every replica has trimmed the same revisions, a reader gets one replica's remainder with its gap, and a replica takes nothing back.
