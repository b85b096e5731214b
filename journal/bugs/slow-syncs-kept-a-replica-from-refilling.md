# A replica with slow syncs dropped its state, and never refilled

Found by an independent test of replicas and disks (N68). With syncs of 0.15 s or more no snapshot ever arrived, and an empty disk never joined. One more failure then stopped a cell of three.

**Cause.** The receiver said nothing until its first read, and before that it made two databases of 52 syncs each. The sender waits 15 s for a word, and then begins again from nothing.

**Fix.** The sender's timeout no longer measures the receiver's disk. Whenever the receiver is not reading, it says every 1.5 s that it goes on (`replica/segments.go`).
A sender of release 0.8 does not know that word, so its call is accepted instead. It then times out, calls again to resume, and is accepted again, for as long as it takes.
And a new database now begins at its format (`markFormat`), where Pebble raised that eleven times. It takes 13 syncs.

**Wrong guess.** That fewer syncs would be enough for 0.8's sender. At 0.5 s the first word still came after 18 s, and every attempt failed as before.

**Tests.** `TestSenderWaitsForAReceiverThatWaitsForItsDisk`, `TestSenderOfTheLastReleaseWaitsByCallingAgain`, `TestNewDatabaseTakesFewSyncs`.

With real programs, and every sync delayed by 0.5 s, once each on crowded cores:

| case | whole after |
|---|---|
| a follower refills 1 MB | 36 s |
| an empty disk joins | 54 s |
| three slow replicas start for the first time; after a power cut | 17 s; 16 s |
| a slow cell of one, likewise | 15 s; 13 s |
| a follower refills 1 MB from a master of 0.8 | 40 s |
| an empty disk joins with 120 MB; a follower refills that beside up to 50 writes a second | 237 s; 221 s |

**Cost.** A receiver whose disk hangs keeps its sender's view of the store open, until the sender needs that room.
A refill is still slow on such a disk: 120 MB took 450 syncs on a tmpfs, where each step of writing back is a whole sync.
