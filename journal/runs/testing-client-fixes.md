# Independent testing of the fixes to the clients, tooz, DNS, HTTP files, the fence, ls and the cap

The commit was e86bae5. The fixes under test were a5e8f92, c8c72a4, 761e0af, 02ac0de, 736743c, f7aba96, fa31565, dbf3d29, 149fab5 and 93bcbc0.
Every server was an unchanged program in a process of its own. These were short directed trials, with no seeds and no long run under random faults.

## What held

- The scripts that first showed the bugs were run once each, and none shows its bug. In the one for tooz, calls ended at the timeout of 3.0 s, and the leave was reported as timed out instead of done.
- DNS found 664 directory names, with each character up to U+00FF that a lower-case name may have at each end, by A and SRV queries, in either case, and as SRV targets.
  It gave one record in each of 8,754 queries while a leader and a member replaced each other.
- Of 4,222 PUTs with `If-Match: *`, on a file that another client kept creating and deleting, none created it.
- `bastion ls` gave the right count in all of 298 listings of 51,201 names, through 12 requests for a handover and constant changes.
- Overtaken GETs and PUTs at a fence were broken off in all of 24 trials over HTTP/1.1 and HTTP/2.

## What was found

Each repeated at least twice, and passed with its trigger left out.

1. After a name had moved, and with a name server that takes 80 ms, the Python client dialled only the old address for 6 s, and a holder went into jeopardy. This was new in 736743c.
2. An overtaken fenced request got a whole 200 over HTTP/1.0, even for a PUT and with half of its body. So did a HEAD whose handler flushed, or wrote much over HTTP/2 or behind a wrapped writer.
3. In Go and Python, a release that had taken effect failed with a plain expiry, which is promised to mean no effect.
4. In tooz, a heartbeat's rejoin that had timed out landed after `leave_group` had said that there was no such member, and the member stayed listed.
5. The JSON gateway's `Acquire` said `EXPIRED` for a call that had been granted, in 29 of 120 sessions that expired while they were calling.
6. With voters away after a restart, the cap fell to that of the small disks at cell version 2. At version 3 it stayed low after a large disk had been full for a few seconds.
7. A PUT whose `If-None-Match` named a number above the file's generation starved on a busy file, in 8 of 8 tries.

## The tests that the fixes changed

These were read, and not run. The torture bridge only learns two new errors, and its judge already treated a claim of unknown outcome like one of no effect, so it is as strict as before.
For that same reason it cannot see an `Acquire` that wrongly says "no effect". The tooz test of a leave keeps its assertions, though it now swaps the client instead of losing a session.
The new test of the cap expects the small figure when the last cap is not known, where the test that it replaced demanded the large one. That is the first half of find 6.

## Not covered, and leads

- Nothing ran in TLS or behind a real nginx, and the memory cap was not tried. A raised cap at version 2 did not show in seven runs. Nothing showed that `ls` had in fact started again.
- By reading, a backup carries its cell's last cap, which a restored cell with other disks would assume for a voter that it has not heard.
- By reading, the gateway can give a plain `EXPIRED` for any change that it has sent twice.
- By reading, Go too falls back on a name's old address after 50 ms, but gives it up after a second.
- By reading, the last byte that the fence withholds is lost if a handler writes a body of known length and then hijacks the connection.
- By reading, the tooz driver keeps a mutex for every group that it has ever joined or left.
