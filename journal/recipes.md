# Elections, groups and DNS

## Observers read a file, not the lock

A lock's holder is never cached, so that a grant waits for no cacher ([locks](locks.md)). Observers therefore read a file, and
the difficulty is to make that file say nothing that the lock would not.

| where the address goes | what goes wrong |
|---|---|
| in the lock's own file, as the first README had it | It stays when the leader dies, until a successor overwrites it. With no successor, for ever. |
| there, with the sequencer, for observers to check | Each lookup asks the master, and anyone who can read it can act as the leader. |
| **in an ephemeral file beside the lock** | Nothing, if it is deleted before the release. An expiry takes both in one entry. |

The cost is that an expiry now waits for the observers' caches, as any change to a cached file does.

**A cancelled write can land after a later delete**, since the two travel in different lanes. A leader that gave up on `Publish` and
then resigned would leave its address up without the lock, and no successor could replace it, as it is another session's file. So
`recipe.EphemeralFile` never gives a change up: a context ends only the wait. `TestCandidatesThatTimeOutLeaveNoAddressBehind` gives up at
random moments in 200 terms. It failed, as it should, with the caller's context passed through, with the release first, and
without the wait for a write in flight.

**An event may be old when it is taken.** It can lie in its channel while the consumer is busy and the client is cut off. So
`Observe` takes an event only as a prompt to read. A watch is also silent about jeopardy, so a change in the lease is a prompt too.

## A group is one listing

The usual layout is a file for each member, with the address inside. Then W watchers of M members hold W × M interests, a first
look takes M reads, and the result is not one moment's view. With the address in the name it is W interests and one read. What is
lost is room for more than an address; a member that has more to say can write a file of its own.

A bare address as the name would make a restarted process wait for its last session to expire, and then drop out of the list for a
moment. Hence the random suffix.

## DNS reads only names that exist

That a name is absent is cached, and so is a replicated interest: a flood of random queries would be a flood of log entries.
Evicting would bound the memory but not the entries. Instead the server walks down from its root by listings. In
`TestMadeUpNamesAndGarbageCostTheCellNothing`, reading each name directly sent 2,000 reads to the master for 2,000 queries; the test
allows a tenth of that, for leases that lapse on a busy machine. The price is that the server caches the directories above each name,
so if it dies it holds up creations there for one cache lease.

## Expiring a session in a test

`bastiontest.Expire` has no back door: it cuts the client off and waits. Ending the session at once would let a test see two holders,
which no real cell allows. The first version learned of the expiry from a lock that it had the client take on `/`. That needs a right
that an ordinary principal lacks, so now it asks the master about the session.
