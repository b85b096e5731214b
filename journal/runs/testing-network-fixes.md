# Independent testing of nine late fixes

Commit 9dc5ef2 was tested on the real programs, as separate processes in network namespaces on one machine. Where a comparison was needed, it was with
5f15e86, which precedes all of these fixes but its own. No lost data and no wrong answer was seen. Four faults of availability were found.

## What was found

1. **Clients still took 7 to 11 s to leave a proxy on a link of 60 to 120 kbit/s** (97847bc, 5805bd6), in 11 runs of 11. Packets there are too rare to raise the count of
   slow batches, and too frequent for the link to seem dead. At 30 kbit/s, and from 150 kbit/s to 1 Mbit/s, the longest wait was 4.3 s.
2. **On a network with jitter, a narrow spell left a blind spot** (1c32d12). With delays of 2 to 17 ms, 35 s after a spell of 10 s at 1 Mbit/s, a master that lost its jumbo frames
   stayed for over 30 s in three runs, and for 5.4 s in a fourth. Without the spell, without jitter, or with the earlier program, it took under 2 s. By the code, followers had kept to tiny probes.
3. **Under `ServeHTTP`, a frozen holder that names the encoding `identity` still kept its successor out** (96c310e), in three runs of three. With no encoding, or with gzip, it did not.
4. **Two failed reads in a row at a start, on two replicas of three, left a sound cell in need of a restore** (590d5dd), in three runs of three. The earlier program recovered at its next start.
   The bug's entry admits this cost, but the fault need last only for an instant.

## What held

- **Replies in fragments** (b40c35c). Nine readers, in Go and Python, with leases of 3 to 12 s and links of 0.3 to 200 Mbit/s, checked every byte of each answer, and its age against the last acknowledged write.
  One was the previous release's Go client, and one proxy was the previous release's. One calm run of 40 s and two of 120 s (seeds 2 and 3) had 64 faults: killed masters and proxies, handovers, frozen processes and cut links.
  About 1.1 million reads, most of them cache hits, were all right. One session with a lease of 3 s ended, in a run that froze or cut off clients for up to 3 s; that was not looked into.
  Through the gateway, 300 answers came whole in 6,205 fragments under random allowances, with 291 invalidations between them.
- **An idle client's search** (5f15e86). Twenty watchers, in Go and Python, found the one replica that a firewall did not refuse within 2 s.
- **Followers that are cut off from a sick master** (114927a). In TLS, in cells of three, five and seven, seven variants of the fault were each over within 1.8 s, wherever a sound majority remained. One bad follower deposed nobody.
- **Narrow links all over** (1c32d12, 66c3742). Small writes waited for up to 1 s at 1 Mbit/s, against 10 s before, and for 2.9 s at 0.7 Mbit/s. At 0.5 Mbit/s, headers included, none ended in the first 25 s.
- **Files that cannot be read** (590d5dd). Each of eleven files of one replica was made unreadable in turn, and the cell became whole. The result for a twelfth, `STORE`, is void: the injected fault also hit its replacement.
- A sole proxy that was congested still opened sessions and served calls, about as fast as before.

## Whether the tests are as strict as before

This is from reading the changes. The new tests were not run against the old code.

- b40c35c: yes. The known issue's case (3 s, 50 kB/s, one file) remains, and now also forbids reconnections and jeopardy. The model of the proxy matches `wire.Conn`. Python's tests and the list of fields only grew.
- 5f15e86: yes for finding the replica, with two more cases. The tests that a search stops early keep their counts, but the replicas now answer where they refused, in Go and in Python.
  So those tests no longer bound the dials to replicas that refuse. That is the fix's recorded cost.
- 1c32d12: yes. The test at 60 KB/s keeps its 5 s and adds 0.5 s, and the new known issue is an addition. The test cell and the simulator delay repeats by the function that the server uses.
- 97847bc: yes. The relay's test now requires 5 s for both kinds of proxy, with a real session. The session's known-issue test was replaced by one with no time limit, which the relay's test makes up for.
  The harness reports a slow batch every 50 ms whatever the rate, as it did before, which is why it misses the first find.
- 96c310e: yes. The known issue's case of sending is now required to pass, and so is receiving. The case that is still expected to fail is a new one.
- 66c3742, 5805bd6, 114927a and 590d5dd only added tests.

## Not covered, and leads

The previous release has no Python client. Fragments were not tried in TLS, nor with large listings. The kernel had no netem, so jitter came from a router in user space.

- A call that needs over 9 s on its only proxy's link is sent again behind its own first copy. At 150 kbit/s a write of 250 kB sometimes did not end in 70 s, before these fixes as well as after.
- `sendOther` shows outer interceptors a `PreparedMsg`, so by the code one that redacts or checks messages by their type is passed by. The bug's entry records the change of type.
- By the code, `recvOther` compares a message that was set up with the last one, whose maps the handler may be changing in another goroutine.
