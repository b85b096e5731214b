# Cold caches

## The problem

A fleet that starts has 1.1 million entries to fill. [On separate machines](separate-machines.md) that took so long in three runs
of five that the worst second was 11 to 15 s. The master sent about 4 GiB, one copy for each client; changes queued behind
those answers; and the slower the answers came, the more copies were asked for.

## What we did (`a9814d0`, `7439350`)

**A proxy keeps bytes, but decides nothing.** It tells the master which version it has, and the master answers with a version and
leave to cache, in some 16 bytes. Every read still goes to the master, so no promise and no ACL rests on a proxy. We weighed, on paper:

| | why not |
|---|---|
| The proxy answers by itself, under a lease of its own, as Chubby's do | It would spare the master the read too. But then a dead proxy holds up writes, and a wrong one breaks P4. |
| The master remembers what each proxy has | Memory for each proxy and name, and another miss of the processor's cache for each read, in the loop that is the limit. |
| The master never sends bytes, and proxies fetch them from followers | Another round trip for every small file, and a follower may be behind, or past, the version wanted. |

A proxy learns a version from the first answer, so reads already on their way each may bring a copy. Those of one batch share
one, and there are four batches in flight: 30,000 clients re-reading a file cost at most five copies for each proxy.

**Reads have their own queue and credit**, at the proxy and at the master, and small replies travel with the renewals.

**Reads of one name in one client wait for the first.** They cannot simply share its answer, which may be from before they began.
They take it as a cache hit if it was kept, and otherwise ask for themselves.

**After a lapse, one miss revalidates 16 other entries in the same frame** ([since replaced](lapse.md)). A miss costs the machine about 100 µs, nearly all of it in
sockets and wakings, and few at the master. To revalidate everything at the lapse would be simpler, but a client with 50,000
entries would then send them all, wanted or not.

**A fleet does not move for an outage.** While a whole cell restarted, over half of the proxies' CPU went on clients who left one proxy without a master
for another. A proxy now asks two others, and if they have none either its clients wait three times as long (`proxy/outage.go`).

## A wrong guess

We took the master's loop for the limit, as it had been. With these changes it is about 60% busy in a cold start on one
machine, and the limit is the machine: clients and proxies take ten times the master's CPU.
