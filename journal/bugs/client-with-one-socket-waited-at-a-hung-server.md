# A client with only one socket waited 20 s at a hung server

**Found by** [a review of crowds](../runs/review-of-crowds.md).

**How it showed.** Other Go clients of the process had taken all its spare sockets. A client then waited out the whole timeout of each handshake.

**Cause.** A client gets past a silent server by dialling another beside it. With no second socket it never gave up the first.

**Fix.** It now does so after 3 s, if some server has yet to be tried. That wait doubles each time, so that servers which are only slow are still reached. Python has no such bound on sockets.

**Test.** `TestClientWithNoSpareSocketGivesUpASilentServerForAnother`.

**Cost.** Up to three handshakes thrown away. With 2,500 clients in one process and starved servers, that was 10 to 299 of about 13,000.
After 35 s of stalls, the last of 8,000 clients was back in 11 s, against 8 and 9 s without this. Those are single runs on a busy machine, and none lost a session.

**Still open.** Two hung servers take over 5 s (`TestKnownIssueClientWithNoSpareSocketIsSlowToPassTwoHungServers`). A short, fixed wait is what [made storms worse](hung-servers-outlasted-sessions-after-an-outage.md) before.
