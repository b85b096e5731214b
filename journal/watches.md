# A watch is a cache entry that is read again

## The problem

The design (F4) has watches registered in the log, and compared with the last version seen on every resume. Tallowmere has
169,000 watches. Comparing them all at each failover is work for each session, which a failover must not have.

## What we chose

The cell has no watches. A watching client holds a cache entry, so the master must invalidate it before any change. On the
invalidation the client acknowledges and, in the same frame, reads again with `wait`. The master holds that read until the
version differs or the name is cacheable again.

At every moment a watch has a valid entry or a read in flight. The first survives a failover because interest is
replicated, the second because proxies resend. So P9 follows from P4, there is no event stream to lose or to bound, and a
change costs the same three messages as invalidate, acknowledge, event. The read's answer carries the new value, and
identical answers cross to each proxy once.

The price: a healthy watcher is a cacher, so a frozen one holds up a write for a cache lease, as any reader would.

## Two departures that came with it

- **A first read waits for its interest to commit**, about one log write, rather than being answered at once and
  uncacheable (C1). It then takes one miss, not two, to fill an entry: 1.2 million fewer requests when Tallowmere starts.
  Past 262,144 waiting reads the master falls back to answering at once.
- **Invalidations are numbered by round, not for each session** (C5). One message then serves all of a proxy's cachers,
  and a renewal simply carries the rounds that its session still owes.

## No roll call after a failover

A new master does not know which proxy has which session. The design has proxies resume their sessions in batches. Instead
an invalidation for a session not yet heard from goes to every proxy, and each KeepAlive teaches the master one route. For
the first two seconds that multiplies invalidation bytes by the number of proxies; with sixty proxies it may need another look.
