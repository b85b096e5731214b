# Independent testing of the fixes for strays, and of the tooz release

We tested commit 8a8dd299, which includes 49807e4f, c165f3bd, a52c0678 and c7264680, with bcd812be as the control. Every server was an unchanged program in its own process. Relays stood for distance, NAT and load balancers.

## What was run

- `holders` ran as an administrator and as a tenant through 18 kinds of address, with all servers well, with two hung, and with two hung in TLS. In TLS the case of a single proxy did not run, through a fault of the script.
- Thirteen new proxies were asked for status with three of five replicas dead, hung or not yet started, and also in TLS and on a cell of release a02c09d.
- Go commands, Python clients and proxies started with 24 mixes of 7 to 11 sound, slow, far, hung, dead and stray servers, each as a list and as a name, once for each program.
- Twelve proxies started behind balancers in each of five runs. Others started behind links of 128 and 256 kbit/s in TLS.
- Commands and proxies ran on a restored cell and on a salvaged one, beside a survivor of the old cell. Five uses of a shared tooz lock ran twice.

## What held

Questions never went to a stray. A `handover` whose cell froze did not go on in the stray's cell, though the control did no harm in that run either. No new proxy gave out a stray's members once its own cell had been founded.
Three or four strays among up to nine servers never won. A balancer that chooses in turn led no proxy astray. Narrow links cost a new proxy at most 2.1 s more. A repeated tooz release no longer frees another thread's grant.

## Finds

1. **A tooz release can now leave the lock held.** A loop that uses `asyncio.to_thread` stuck within seven rounds with no fault. After a release that timed out, the release of another grant returns true and frees nothing. The control is right in each case.
2. **In an outage a new proxy repeats a random balancer's vote until the stray wins.** With one stray among five servers, 22 of 24 proxies joined it within 10 s. The control was no better.
3. **One stray outvotes the answering members of a cell that is being founded,** even if it has another name. Go and Python writes went to the other cell, and a proxy joined it. The control does the same, but the known issue does not cover it.
4. **Questions now time out if greetings take 1.5 s,** in 6 of 6 runs, where they took 1.7 s. From far away beside hung servers they take up to 7.7 s, where they took 2.2.
5. **A Python client takes 6 to 9 s to start beside six hung proxies of nine,** in 16 of 16 starts, where the median was 4.1 s. And a name of nine servers with four up, four dead and one stray now lets nobody start.
6. **`raise-version` votes twice,** so it can check one cell and raise another.

A smaller cost is that a new proxy gives no status for as long as its addresses are one stray, two live members and three that are down. The documents speak only of ties.

## Are the changed tests as strict?

- `world.join` in `cellsearch_test.go` only had its dialer moved out, and is as strict.
- `TestKnownIssueStrayWithAMasterCastsALoadBalancersVote` now runs the whole search against a balancer that keeps to one server. It is as strict. No test covers a balancer that chooses at random.
- `TestWhichCellANewClientUses` and the Python test of a name's vote only gained cases. With the rule of three put back, the Go and the Python tests each failed, as they should.
- `test_a_slow_handshake_goes_on_while_the_other_servers_of_its_name_are_dialled` patches `_choose_voters` to return nothing, which is what the old limit of one did. It is as strict.
- `test_a_thread_that_lost_a_lock_neither_owns_nor_releases_the_grant_of_another` is stricter about a second release, and still checks a release by another thread. But it no longer requires that a thread which once had a grant can release another's.
  That is the behaviour lost in the first find, and no expected failure shows it.
- The other test changes only add tests.

## Leads not tried

- A tenant's `holders` falls back on a session that votes afresh.
- A balancer whose name has two or more addresses gets no further greetings.
- Many proxies that start in an outage each make up to 50 handshakes a second at one balancer. We did not measure that against a server's limits on handshakes.
- We did not try tooz under eventlet or gevent, where the new thread-local state may be shared if the module is imported before patching. Nor did we try IPv6, or `evict` beside a stray.
