# The last recorded check of cell version 8

A reader who wrote none of the code listed the promises afresh, extended the recorded check to this release, and ran it on `508c152f`, after the last change to the product.
The check runs five replicas, three proxies and clients of every kind but Java under random faults, and judges what they sent and got back.

**No run lost a write, gave a wrong answer or had two holders.** Of the 49 last runs, 46 kept every promise. Two missed a limit of time, and one needed an operator.

## The last runs

They took 156 minutes, with 2,499 faults and 1,142 changes of master; 18 were in TLS. Each had three cores of one machine, or six for a crowd, fleet, flood or many shards. A simulator at the lowest priority shared some of those.

| programs | seeds | broke a promise |
|---|---|---|
| as shipped, each of the 25 themes | 2000 to 2024 | 2007, 2010 |
| as shipped, eight themes again | 2051, 2052, 2054, 2055, 2068, 2069, 2073, 2091 | |
| with the patches of `TestTortureAsIfLarge` | 1030, 2029, 2043, 2046 to 2048, 2059, 2070 | 2047 |
| beside 0.7's Go and Python clients, command and proxy | 2028, 2034, 2044, 2049 | |
| the same, founded by 0.7 and upgraded among the faults, with steps back before the rise | 2026, 2035, 2042, 2045 | |

| seed | what happened | cause |
|---|---|---|
| 2010 | 3,200 clients of one process woke from a freeze while all three proxies hung. Watchers were told up to 10.9 s late, and a write took 8.4 s. | That is the trigger of known issue 56. |
| 2007 | One watcher was told 7.8 s late, while a proxy's inbound link had 1 Mbit/s. | That is the trigger of known issue 46. The record does not say which proxy the watcher used. |
| 2047 | Two disks were wiped and every machine rebooted. The cell waited for `vouch --empty`, and then had lost nothing. | [A cost of the design](../../docs/limits.md#outages-that-need-an-operator) |

The first two are matched by their triggers, and were not reproduced alone. The check allows a watcher or a cached write 7.3 s, which is P10's 5 s and a cache lease. No call on an uncached file waited over 4.2 s while it was owed service.

## Earlier runs

There were 27 shorter ones, with every theme but `holders` and `storm`, from `fc794137` to `9126b706`. Three broke a promise:

- **1047** met the limit of 2047.
- **1030** had waits of up to 8.2 s, and every stage was slow. That began within seconds of the start of a suite of tests on the same cores. On `508c152f`, with its cores to itself, the same seed passed. It was run again only to test that explanation.
- **1041:** a proxy's links flapped for 5 s and then stayed cut. Three idle watchers of 400 took about 11 s to leave it, and two were briefly in jeopardy. This is now known issue 62.
  A client that has been told *busy* waits 4 s longer, which a test shows to give 6.4 s. That earlier moves account for the rest is inferred. The code is as in 0.7.

## What the check gained

| rule | counted in the last runs |
|---|---|
| The history, as followed throughout and as read twice at the end, has each write, grant and transaction once and in order, and none that did not happen. | 5.7 million events, and no gap, through 72 refills |
| `ReadAt` and `get --at` give what the model had. Every version of a register is of a write that was not refused. | 147,000 answers |
| An agent's reads are linearizable while it is killed, frozen and cut off. Sessions and tickets go through it too. | 270,000 reads |
| A mirror that says `following` is the source at its revision, never goes back, and catches up. | 49,000 readings |
| With `--bad-disks 1`, a power cut with a dead machine, and at times an old disk, needs no operator. | 4 cuts |
| A change of master alone voids no cache. | 199 cases |
| In one principal's flood, no refused change takes effect, and each refusal says when to try again. | 854,000 refusals |
| Every rule holds with 45 proxies and nine shards or more. | the ninth ran on a thread for 5.9 s |
| Plain listings by HTTP are right, and no read fails with an error that is for changes. | |

The last was added because the check had missed a bug: a proxy's cached plain listing made `List` fail, until `00541757`.
Six themes are new, so a seed draws other faults than before. Among the new faults are clients that are silent until just after the master has gone, and two failovers in a second.

These rules were changed:

| rule | now | why |
|---|---|---|
| barriers | A call returns only if its round, or a later one, had three parties waiting at one moment. Those of 0.7 take no part. | Rounds are new. |
| queues | A `Take` may pass one free item for each other session that is taking. **This is looser:** it could pass none. | `coord`'s README allows it, and the changelog now says so. |
| a cell that stays down | It is still a violation. If status asks for `vouch --empty`, the check then gives it, and goes on. | So the rest of the run is judged. |
| `restore` and `--json` | It gives `--replace`, and reads large numbers as strings. | The changelog |

`ErrOverloaded` needed no change: it already had to mean no effect.

**It can fail.** The judge objected to each of its forged records, 26 of them new. A client that kept its cache through any failover broke five promises in one run, and the listings' bug broke one.

## By hand

| what | result |
|---|---|
| `memory-holder`: 25 kills with a restart at once, 150 kills during a start, a stopped or killed holder, and every signal | Ports and locks were free, and no holder stayed unless it was stopped. `pidof bastion` gives its id too. |
| ZooKeeper's port in the clear, with wrong certificates and networks, a removal and a revocation; `/v1/prometheus`; `quota show --all` | As documented |
| 18,261 reads and listings of every form through one proxy, among changes of ACL and handovers | All were exact. Before `00541757`, 809 of 16,594 were not. |
| The tests that changed since `fc794137` | None is looser. The table of cached listings and that of threads follow their new rules. A mutant behind a switch can differ from one built apart only by surviving, or by failing unbroken, and both are reported. |

## The promises

[The list](../../lab/promises/PROMISES.md) has 21 new rows, and cites today's pages. Each sentence of 0.7's main pages was looked for in today's manual and READMEs.
Two promises had become weaker with no word in the changelog: a queue's "oldest first", and the 20 s in which a zone's clients log in. The list keeps the second, though the manual does not state it.
The guarantees say that a cell serves at round trips of up to about 1.5 s, and known issue 61 is a bug against that.

## Not covered

Java, reverts, purges, imports, a mirror's promotion or a restored source, a full history, clocks, altered bytes and unsynced data: its disks are in memory.
The floods were Go's alone, and no run had over 51,000 sessions. The history was read from whichever followers the proxies chose, and not from each refilled replica by itself.
