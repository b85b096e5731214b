# A ZooKeeper client that awaited its turn to be read was taken for silent

**Found by** an independent test of ZooKeeper's port. `10c139ec` had it too.

**How it showed.** 500 clients of one principal each wrote 320 KB, while another principal was calling. A Java leader of the first, with a timeout of 4 s, wrote 10 KB, and its session expired.

**Cause.** A request of over 8 KiB waits for its principal's share of the reading time, here for 9 s. Only a wait for memory counted as being unread, so its pings were neither read nor presumed.

**Fix.** That wait counts too. This left a leader that had never pinged disconnected, so clients now wait in lanes by their timeouts, as at the server's own port.

**Tests.** `TestAClientThatWaitsForItsPrincipalsTurnIsUnread` and `TestAShortTimeoutDoesNotWaitForItsTurnBehindAHerdOfLongOnes`.

**Cost.** None that we know of. One that has never pinged can still be disconnected behind a herd with its own timeout, which is [the known issue](first-ping-was-not-read.md).
