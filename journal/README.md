# Decisions

Each page has the problem, what was tried with its numbers, what was chosen, and the wrong guesses. It tells of its own day: [the manual](../README.md) has today's product and figures.
A page is marked **superseded** where a later one replaced its design. Pages name releases by commit, and [Versions](../docs/versions.md#releases) has their numbers.

## Ten pages to read first

| | page | what it explains |
|---|---|---|
| 1 | [cores](cores.md) | Why the rules are in code that has no goroutines, sockets or clocks. |
| 2 | [simulator](simulator.md) | How that code is tested under faults, and what the simulator cannot see. |
| 3 | [session-leases](session-leases.md) | When a silent session may be expired, and its locks given to another. |
| 4 | [interest](interest.md) | How a master knows who caches a name, and why that is in the log. |
| 5 | [horizon](horizon.md) | How caches stay valid through a failover. |
| 6 | [confirmation](confirmation.md) | Why every answer waits for a majority, and does not rest on the master's clock. |
| 7 | [identity](identity.md) | How the cell keeps an old, copied or foreign disk from voting. |
| 8 | [stages](stages.md) | How one master, with one log, uses many cores. |
| 9 | [one-window](one-window.md) | What happens under overload: where calls wait, and which are refused. |
| 10 | [where-the-time-goes](where-the-time-goes.md) | How far the main job is from the limits of the hardware. |

## Design

| page | subject |
|---|---|
| [cores](cores.md) | what is pure, one lease check, one counter |
| [front-ends](front-ends.md) | guards, streams, idle watches, sequencers beyond ASCII, and the resolver in jeopardy |
| [mutant-markers](mutant-markers.md) | mutants that move with the code |
| [master-lease](master-lease.md) | the log as the lease. **Partly superseded** by [lapsed-lease](lapsed-lease.md) and [confirmation](confirmation.md) |
| [lapsed-lease](lapsed-lease.md) | answers that wait for a commit, a lease of 20 ms, and a handover outside the log. **Partly superseded** by [confirmation](confirmation.md) |
| [one-verdict](one-verdict.md) | detecting a slow master: why one combined detector failed, and how repeated elections are damped |
| [slow-master](slow-master.md) | telling a slow master from a busy one, and from a slow cell |
| [several-faults](several-faults.md) | replacing a master that has several faults at once; status when a disk is lost during a removal |
| [rejoin](rejoin.md) | coming back with an old, damaged or empty disk. **Partly superseded** by [identity](identity.md) |
| [identity](identity.md) | ids that cannot be used twice, and which process speaks for a member |
| [addresses](addresses.md) | which cell an address means, and why silence counts for none |
| [dialling](dialling.md) | one dialler for every caller, hung servers against storms, and zones |
| [cold-fleet](cold-fleet.md) | why a cold fleet did not get in at a full master; what holds back a herd, a wipe and the end of starvation |
| [logins](logins.md) | crowds that log in or reconnect: a queue at the proxy, scouts in an outage, and a bound on dials. **Partly superseded** by [one-window](one-window.md) |
| [settings](settings.md) | config files, empty values and published addresses |
| [old-disks](old-disks.md) | former members' disks: expiry, announcement and overlap |
| [vouching](vouching.md) | what an operator's word can do, and whom an empty disk speaks for |
| [bad-disks](bad-disks.md) | a declared number of bad disks, and empty disks with no vouch; also the model of refilling |
| [suspension](suspension.md) | restarting without a voter that is long dead. **Partly superseded** by [vouching](vouching.md) |
| [witness](witness.md) | telling a restarted process from a rolled-back disk, and starting quickly |
| [session-leases](session-leases.md) | when a silent session may be expired: proxies that are cut off, handovers, and leases of different lengths |
| [recovery](recovery.md) | what comes back after an expiry, and in which session |
| [own-grace](own-grace.md) | a session's own grace period, and why none ends early |
| [lanes](lanes.md) | at most once, without a floor |
| [lock-start](lock-start.md) | why `bastion lock` is slow to start a job |
| [watches](watches.md) | a watch is a cache entry that is read again |
| [busy-names](busy-names.md) | names that change too often to cache, one way to send a fan-out, listings as edits, and a shorter cache lease |
| [watch-bounds](watch-bounds.md) | one read for all the watches of a name, and removals of interest that cannot be lost |
| [locks](locks.md) | a lock belongs to its name |
| [acls](acls.md) | revocation is invalidation; who pays for a file |
| [paths](paths.md) | round a cut link or a hung proxy, by a race and not a timeout; a cell that has moved |
| [leaving](leaving.md) | a link that passes only small packets, proxies that are all left with a minority, and a client behind a firewall |
| [proxies](proxies.md) | proxies spread the clients, and a client moves only once it has arrived |
| [gateway](gateway.md) | gRPC and JSON, without trusting a gateway with time |
| [python](python.md) | a second client: frames and not gRPC, one thread that owns the session, forks, and tooz |
| [python-endings](python-endings.md) | a tooz lock object as the holder, names and options, credentials that are read as in Go, and closing at exit |
| [tickets](tickets.md) | a ticket serves one change, and a release may arrive first |
| [tls](tls.md) | what a handshake costs, who may resume, and a first way of pacing that failed |
| [revoked-and-lists](revoked-and-lists.md) | a serial number and its issuer; lines that are read whole or refused |
| [work](work.md) | bounding what one entry, save or audit does: steps, and a record for each claim |
| [revocation](revocation.md) | how a forged TLS ticket outlived its proxy's revocation, ticket secrets that expire, and why a proxy carries no administrator |
| [ports](ports.md) | bounding connections, memory and handshakes for callers: whoever holds most gives way |
| [history-and-undo](history-and-undo.md) | a record of what each change replaced, kept by every replica, and trimmed fairly |
| [audits](audits.md) | comparing replicas' states |
| [horizon](horizon.md) | a failover that voids no cache: the rule, its models, and what it gained |
| [earlier-changes](earlier-changes.md) | how a replica that has loaded its state gets the record that feeds need |
| [slow-changes](slow-changes.md) | recording why a change was slow, and keeping that through floods and failovers |
| [timekeepers](timekeepers.md) | how a master learns that its own clock has stopped, and what a slow handover earns |
| [confirmation](confirmation.md) | answers and saves that wait for a majority's sum, and no longer rest on the master's clock |
| [early-polls](early-polls.md) | followers that learn of a commit from one another; a failover's gap, traced; and a dead server's sockets |
| [listings](listings.md) | a record of recent changes on every replica, whole listings in the cache, and turns for groups that churn |
| [checksums](checksums.md) | a checksum for each record and their running sum; checks from the writer to the reader; what both cost |
| [versions](versions.md) | a version for the cell, and what a replica does when it cannot tell who is right |
| [raising](raising.md) | a version that rises by itself, a floor of 3, and which old servers are refused. **Partly superseded** by [floor](floor.md) |
| [floor](floor.md) | a floor of 7: who raises old data, how old peers are refused, and why the master lease stays |
| [storage](storage.md) | our own log, and Pebble |
| [unread-contents](unread-contents.md) | a cell of one that cannot read some files: an empty record, a search by checksum, and a spare manifest |
| [no-journal](no-journal.md) | file systems without a journal: why a start moves to new folders. **Partly superseded:** [they are now refused](bugs/mount-without-a-journal-destroyed-the-data.md) |
| [direct-checks](direct-checks.md) | checks that read the disk, and not the page cache |
| [disk-space](disk-space.md) | a cap that suits the disks, and waiting for room instead of dying |
| [frame-secret](frame-secret.md) | telling the log's frames from a client's imitation, and keeping what is set aside |
| [restore](restore.md) | what a restored cell waits for, and a backup from a stopped replica |
| [failed-sync](failed-sync.md) | what may be believed after a failed sync; begun segments; a witness that knows its copies |
| [inventory](inventory.md) | the cell stores its members' zones and its proxies, so that `status` and `roll` forget neither |
| [replace-or-copy](replace-or-copy.md) | a restore is told which it is, and a caller that meets both cells never picks by chance |
| [stages](stages.md) | a master on many cores: its stages, the models of their races, and what each step gained |
| [master-waits](master-waits.md) | what a busy master waited for: stops of the shards, threads, and fetches from the store; where its CPU goes in a region's burst, and four cures |
| [busy-log](busy-log.md) | entries, polls and proxies' turns follow the load, not the count of sessions; spare followers |
| [master-logic](master-logic.md) | what the shards, the coordinator, Plan and Install cost for each call, and each change's own gain |
| [link-costs](link-costs.md) | what links, allocation and the collector cost a busy master; memory that is used again, and writers that rest |
| [places](places.md) | contents are read without a search, flushes gather before a compaction, and trimming is cheaper |
| [held-answers](held-answers.md) | seven changes to the proxy and the client, none of which was kept |
| [plan-and-install](plan-and-install.md) | an entry is decided beside the readers, against an overlay and checked guesses; what each kind of change costs |
| [trailing](trailing.md) | the index of children and the feeds' record are brought up to date by whoever needs them first |
| [uncached-names](uncached-names.md) | a write to a name that nobody caches invalidates nothing, and which commands still must |
| [wide-ranges](wide-ranges.md) | a million revisions a second, without making a restore rest on a clock |
| [numbers](numbers.md) | revisions from the time of day, a cell that goes back in time, and a restore beside a living cell. **Partly superseded** by [wide-ranges](wide-ranges.md) and [replace-or-copy](replace-or-copy.md) |
| [questions](questions.md) | metrics, addresses and eviction that the master can afford |
| [recipes](recipes.md) | elections, groups and DNS, from what is cached |
| [fencing](fencing.md) | what a guard can promise |
| [leading](leading.md) | one call that leads safely, and a context that notices a freeze |
| [overtaken](overtaken.md) | interrupting a former holder's request behind middleware, and what to tell it |
| [snippets](snippets.md) | testing the docs |
| [parts](parts.md) | large types split into parts that own their data, and how we knew that nothing changed |
| [shape](shape.md) | where the code doubled back, and what was moved |
| [lock-guardian](lock-guardian.md) | how `bastion lock` keeps its command from running unprotected. **Partly superseded** by [lock-descendants](lock-descendants.md) |
| [lock-without-a-cgroup](lock-without-a-cgroup.md) | a job that runs under its lock-delay and is never paused, and a holder with no bystanders |
| [job-after-a-step](job-after-a-step.md) | a job that is paused, and not killed, when a step of the wall clock leaves its lock in doubt |
| [lock-descendants](lock-descendants.md) | how it reaches every descendant of the command, and why not with a cgroup, a namespace or ptrace |

## Evidence

| page | subject |
|---|---|
| [bugs](bugs.md) | every bug found up to `a02c09d`, and what found it |
| [bugs/](bugs) | one page for each later bug: how it showed, its cause, the fix, its test and what the fix cost |
| [checker](checker.md), [simulator](simulator.md), [torture](torture.md) | how each judges, and what each cannot see |
| [link-faults](link-faults.md) | how the lab delays, loses and rations a server's packets |
| [failover-before](runs/failover-before.md) | sick masters, slow cells and restarts, before any work on them |
| [failover-full-size](runs/failover-full-size.md) | the first runs at full size after that work, and what stands between them and the targets |
| [failover-machines](runs/failover-machines.md) | sick masters, cuts, restarts and power loss on separate machines, under full load |
| [failover-peers](runs/failover-peers.md) | a sick master, and leases of 3 s, beside etcd and ZooKeeper |
| [busy-machines](runs/busy-machines.md) | busy names and large publishes on separate machines and beside etcd and ZooKeeper, and the cuts again with a shorter cache lease |
| [busy-runs](runs/busy-runs.md) | the main job, `busy-names`, `fanout` and the failover workloads on one machine, after the work on busy names |
| [main-job-at-version-4](runs/main-job-at-version-4.md) | what checksums, polls and the other fixes since `b30bd03c` cost the main job |
| [main-job-with-shards](runs/main-job-with-shards.md) | the main job, a lost zone and a short grace period, after the work for a region |
| [region-with-phases](runs/region-with-phases.md) | a quarter of a region and its variants on one machine, with shards in phases |
| [region-with-free-shards](runs/region-with-free-shards.md) | the same with shards that run freely, and a zone |
| [checks-after-bounds](runs/checks-after-bounds.md) | the simulator, torture, the outside check and the mutants, after the last change for safety and bounds |
| [time-of-ci](time-of-ci.md) | where CI's 28 minutes went, and what cut them |
| [flakes](flakes.md) | tests that failed now and then, and why |
| [outside-check](outside-check.md), [test-review](test-review.md) | checks by those who did not write the code |
| [identity-model](runs/identity-model.md) | the model of admissions and changes of membership, and the hole that it showed |
| [cache-model](runs/cache-model.md) | the model of caches, watches and busy names, and how it is kept small |
| [review-storage](runs/review-storage.md) | an independent attack on the log's recovery, salvage and restore |
| [review-guard](runs/review-guard.md) | an independent attack on how `bastion lock` stops a job |
| [review-leading](runs/review-leading.md) | an independent attack on elections, redialling and fencing |
| [review-gateway](runs/review-gateway.md) | an independent attack on tickets, files over HTTP and the command line |
| [review-upgrade](runs/review-upgrade.md) | an independent attack on upgrades and audits |
| [review-identity](runs/review-identity.md) | an independent attack on the ids of cells and members, and on changes of membership |
| [simulator-operator](runs/simulator-operator.md) | the simulator's operator who makes mistakes: its runs, the mutants that it catches, and what it found |
| [torture-operator](runs/torture-operator.md) | the same operator on real processes: its runs, what it found, and the mutants that it misses |
| [review-identity-2](runs/review-identity-2.md) | a second attack on identity, the master lease, full logs and audits |
| [review-fault-tests](runs/review-fault-tests.md) | an independent check that the changed fault tests are as strict as before, and why 160 violations disappeared |
| [review-session-leases](runs/review-session-leases.md) | an independent attack on grace periods, handovers and chosen leases, and five seeds of the simulator explained |
| [review-failover-tests](runs/review-failover-tests.md) | the same check for the tests that the short lease changed, and two oracles that had become weaker |
| [simulator-liveness](runs/simulator-liveness.md) | the simulator's check of P10 while a fault lasts: how the old behaviour fails it, and the longest waits now |
| [review-simulator-liveness](runs/review-simulator-liveness.md) | an independent check that the simulator is as strict with those seeds as before |
| [torture-liveness](runs/torture-liveness.md) | the check of P10 on real processes: how the old program fails it, a stalled machine, and three defects |
| [outside-check-safety](runs/outside-check-safety.md) | an outside check of the promises, with upgrades, bad disks and stray replicas combined under load |
| [outside-check-failover](runs/outside-check-failover.md) | an outside check of P10, P11, chosen leases and a real upgrade, with the shipped timeouts; and of changes to fault tests |
| [review-master-lease](runs/review-master-lease.md) | an independent attack on the short lease, failure detection and resignation |
| [review-witness](runs/review-witness.md) | an independent attack on the restart witness, and a check of the fault tests that it changed |
| [review-paths](runs/review-paths.md) | an independent attack on tunnels, moved cells, and the search for another proxy |
| [review-revocation-and-watches](runs/review-revocation-and-watches.md) | an independent attack on shared watches, removals of interest, and revocation |
| [review-steps-and-shares](runs/review-steps-and-shares.md) | an independent attack on work in steps, shares and full disks, for wrong answers and lost data |
| [review-bounds](runs/review-bounds.md) | an independent attack on the bounds, with a hostile tenant beside a bystander |
| [review-starved-clients](runs/review-starved-clients.md) | why clients that were short of CPU lost their sessions beside a healthy cell |
| [review-changed-tests](runs/review-changed-tests.md) | an independent check that the fault tests which those reviews changed are as strict as before |
| [review-busy](runs/review-busy.md) | an independent attack on busy names, edits of listings and the shorter cache lease |
| [review-failover](runs/review-failover.md) | an independent attack on the last changes for failover and memory, and four seeds of the simulator that failed |
| [sweep-failover](runs/sweep-failover.md) | the 23 failures in a sweep of 40,000 seeds, and the two oracles that were wrong |
| [review-changed-tests-2](runs/review-changed-tests-2.md) | an independent check of the fault tests that changed after that, and one oracle that had become weaker |
| [two-cores](runs/two-cores.md) | why two tests failed on two cores, and a whole run that passed |
| [python](runs/python.md) | torture of the Python client, whole and sabotaged |
| [review-python](runs/review-python.md) | an independent attack on the Python client, and a check of the fault tests that changed about then |
| [review-last-tests](runs/review-last-tests.md) | an independent check of the last fault tests that changed, and two that had become weaker |
| [recorded-check-89abfbf](runs/recorded-check-89abfbf.md) | the promises, checked from what clients recorded, before the fixes in [bugs/](bugs) |
| [review-caches](runs/review-caches.md) | an independent review of wide invalidations, late renewals, listings and the cheap hit |
| [review-caching-and-python](runs/review-caching-and-python.md) | a second independent attack on busy names and the Python client |
| [review-lease-fixes](runs/review-lease-fixes.md) | an independent attack on the fixes to leases, caches and clocks |
| [review-membership-fixes](runs/review-membership-fixes.md) | on those to membership, identity and the witness |
| [review-audit-fixes](runs/review-audit-fixes.md) | on those to audits, checksums, salvage and the runbook |
| [review-bounds-fixes](runs/review-bounds-fixes.md) | on those to what one caller can make a cell store or pass on |
| [leads](runs/leads.md) | what came of nine leads that reviews had left without a test |
| [check of clients and operators](runs/check-of-clients-and-operators.md) | barriers, revocations, stepped clocks and restorations, on the real programs |
| [review-front-fixes](runs/review-front-fixes.md) | on those at the ports, with fuzzing |
| [review-guard-fixes](runs/review-guard-fixes.md) | on those to `bastion lock`, the fences and the authority |
| [review-fitness-fixes](runs/review-fitness-fixes.md) | on those to the master's fitness and the links between replicas |
| [review-proxies-and-recipes-fixes](runs/review-proxies-and-recipes-fixes.md) | on those for stranded clients and the recipes' outages |
| [review-upgrade-and-edges-fixes](runs/review-upgrade-and-edges-fixes.md) | on those to compaction, dialling and logging; and the upgrade from `a02c09d` |
| [review-of-the-reviews](runs/review-of-the-reviews.md) | on the fixes that four of those reviews made |
| [review-of-later-fixes](runs/review-of-later-fixes.md) | on the fixes that four more made |
| [recorded-check-11bb407](runs/recorded-check-11bb407.md) | the promises, checked on forty seeds and with more requests and faults: no wrong answer, and four long waits |
| [testing-the-first-fixes-of-0.9](runs/testing-the-first-fixes-of-0.9.md) | the worst bugs of release 0.8: what was fixed, what ten independent tests found, what is still broken, and the costs |
| [testing-clients-again](runs/testing-clients-again.md) | a second independent testing of the clients and connectors, at `c540377c` |
| [testing-replicas](runs/testing-replicas.md), [testing-clients](runs/testing-clients.md), [testing-operators-tools](runs/testing-operators-tools.md) | independent testing of the real programs at `11bb407`; what became of each find is in [bugs/](bugs) |
| [testing-gateway-and-python-fixes](runs/testing-gateway-and-python-fixes.md) | an attempt to break the fixes to HTTP, the Python client and the runbook, at `f14897e6` |
| [testing-memory-budgets](runs/testing-memory-budgets.md) | an attempt to break the budgets for memory and the records of locks, on real servers that were shown small machines |
| [testing-proxy-and-fence-fixes](runs/testing-proxy-and-fence-fixes.md) | an attempt to break five changes to clients, proxies and commands, with four finds |
| [testing-guard-fixes](runs/testing-guard-fixes.md) | an attempt to break the changes to `bastion lock` and its guard, which found a race and a regression |
| [testing-five-fixes](runs/testing-five-fixes.md) | an attempt to break the first fixes of those finds, which broke two |
| [testing-membership-fixes](runs/testing-membership-fixes.md) | an attempt to break the fixes to membership, witnesses, caps and reclaims, which found four bugs |
| [testing-network-fixes](runs/testing-network-fixes.md), [testing-lock-sentry](runs/testing-lock-sentry.md), [testing-client-fixes](runs/testing-client-fixes.md), [testing-operator-fix-and-tests](runs/testing-operator-fix-and-tests.md), [testing-cache-wait-fixes](runs/testing-cache-wait-fixes.md), [testing-odd-voters](runs/testing-odd-voters.md), [testing-second-fixes](runs/testing-second-fixes.md), [testing-proxy-and-dial-fixes](runs/testing-proxy-and-dial-fixes.md), [testing-last-fixes](runs/testing-last-fixes.md), [testing-consensus-fixes](runs/testing-consensus-fixes.md) | attempts to break the later fixes, each with a check of the tests that they changed |
| [recorded-check-after-the-fixes](runs/recorded-check-after-the-fixes.md) | the promises, checked again |
| [recorded-check-847fe01](runs/recorded-check-847fe01.md) | the promises, checked with tenants, power cuts and narrow links: no wrong answer, and two long waits |
| [testing-slow-masters-and-storms](runs/testing-slow-masters-and-storms.md) | an attempt to break the complaints about slow masters, and an earlier form of the fix for stalled handshakes |
| [testing-reclaim-fixes](runs/testing-reclaim-fixes.md) | an attempt to break the relocation of live records, with two finds |
| [testing-python-and-the-vote](runs/testing-python-and-the-vote.md) | an attempt to break the fixes to the Python client and the vote on which cell is meant, with five finds |
| [reproductions-847fe01](runs/reproductions-847fe01.md) | every script that first showed a bug, run again: no lost data and no wrong answer |
| [recorded-check-041e005](runs/recorded-check-041e005.md) | the promises, checked after those fixes: no wrong answer, and long waits on an overloaded machine |
| [storms-and-hung-servers](runs/storms-and-hung-servers.md) | forms of the Go client's fix for hung servers, side by side in storms of reconnections: the third was worse than no fix |
| [waits-on-an-overloaded-machine](runs/waits-on-an-overloaded-machine.md) | those waits, traced: starvation, and two bugs |
| [recorded-check-bcd812b](runs/recorded-check-bcd812b.md) | the recorded check on ten more seeds |
| [testing-large-stores](runs/testing-large-stores.md) | an attempt to break the rewrite of a large store, with no find |
| [recorded-check-bcd812b-again](runs/recorded-check-bcd812b-again.md) | the recorded check with more kinds of fault: no wrong answer |
| [testing-clients-bcd812b](runs/testing-clients-bcd812b.md) | clients and connectors: a tooz release, and slow and far servers |
| [testing-operators-tools-bcd812b](runs/testing-operators-tools-bcd812b.md) | the operator's tools: a restore beside the old cell |
| [testing-stray-fixes](runs/testing-stray-fixes.md) | an attack on the fixes for strays, and on the first for tooz |
| [testing-runbook-and-tooz-fixes](runs/testing-runbook-and-tooz-fixes.md) | an attack on the fixes to the runbook, and on the second for tooz |
| [testing-second-stray-fixes](runs/testing-second-stray-fixes.md) | an attack on the second fixes for strays |
| [testing-dial-fixes](runs/testing-dial-fixes.md) | an attack on when a handshake gives way |
| [testing-the-flush-fix](runs/testing-the-flush-fix.md) | an attack on the earlier flush, with no find, and a review of the judge |
| [testing-third-tooz-fix](runs/testing-third-tooz-fix.md) | an attack on the third fix for tooz, and on the second to the runbook |
| [recorded-check-730c5ee](runs/recorded-check-730c5ee.md) | the recorded check after the last fix, at `730c5ee9` |
| [recorded-check-c540377](runs/recorded-check-c540377.md) | the record of clients' requests, checked against the promises at `c540377` |
| [review-of-replaced-tests](runs/review-of-replaced-tests.md) | an independent review of seven changes to tests, and an attempt to break two fixes |
| [testing-clients-847fe01](runs/testing-clients-847fe01.md) | independent testing of the clients and connectors, a third time |
| [testing-clients-and-tools-fixes](runs/testing-clients-and-tools-fixes.md) | an independent attempt to break four commits |
| [testing-creating-claims](runs/testing-creating-claims.md) | independent testing of the screening of claims (e8382f3f), at a122bcb0 |
| [testing-handshakes-and-restores](runs/testing-handshakes-and-restores.md) | independent testing of six fixes |
| [testing-http-and-tls-fixes](runs/testing-http-and-tls-fixes.md) | testing the fixes to HTTP framing, stalled masters, TLS buffers and idle locks |
| [testing-operators-tools-a-third-time](runs/testing-operators-tools-a-third-time.md) | a third independent test of the operator's tools |
| [testing-operators-tools-again](runs/testing-operators-tools-again.md) | a second independent test of the operator's tools |
| [testing-refusals-and-fragments](runs/testing-refusals-and-fragments.md) | independent testing of certain refusals, fragments on a proxy's link, and the handshake queue |
| [testing-room-and-doubt-fixes](runs/testing-room-and-doubt-fixes.md) | independent testing of the second fixes to witnesses, removals, the log's room and full proxies |
| [testing-storms-again](runs/testing-storms-again.md) | independent testing of the third form of stalled handshakes |
| [testing-the-vote-by-name](runs/testing-the-vote-by-name.md) | testing the vote among host names and slow servers |
| [testing-final-fixes](runs/testing-final-fixes.md) | an attack on the last fixes to the vote and to dialling |
| [testing-gateways-stamps](runs/testing-gateways-stamps.md) | an attack on the mark in gateways' stamps, with no find |
| [testing-the-probe-fix](runs/testing-the-probe-fix.md) | an attack on the last fix to probes, and on the last for tooz |
| [recorded-check-final](runs/recorded-check-final.md) | the recorded check after the last fix |
| [recorded-check-version-4](runs/recorded-check-version-4.md) | the recorded check with cell version 4: no wrong answer, an altered length, and a follower that has yet to apply |
| [reproductions-final](runs/reproductions-final.md) | every original reproduction, after the last fix |
| [last-checks](runs/last-checks.md) | the simulator, torture and the workloads at full size, after the last fix |
| [seen-once](runs/seen-once.md) | fifteen failures that had been seen once, and the tests that were made stricter |
| [main-job-after-the-fixes](runs/main-job-after-the-fixes.md) | the main job, alternately with `a02c09d` |
| [sick-master-after-the-fixes](runs/sick-master-after-the-fixes.md) | sick masters at full size, alternately with `a02c09d` |
| [release-figures](runs/release-figures.md) | the main job alternately with `b30bd03c`, the baseline and the peers, and a quarter of a region |
| [earlier-figures](runs/earlier-figures.md) | the figures up to `b30bd03c`: one machine, separate machines, the baseline, and each failure of the master. **Superseded** by [today's figures](../docs/performance.md) |
| [capacity](runs/capacity.md) | fleets of up to a million sessions, and where a replica's memory goes |
| [review-of-disks-and-jobs](runs/review-of-disks-and-jobs.md) | an independent review of failed syncs, numbers, jobs and front ends |
| [old-reproductions](runs/old-reproductions.md) | an independent review: earlier bugs' reproductions, run against cell version 4 |
| [review-of-membership](runs/review-of-membership.md) | an independent review of former members' disks and of suspension |
| [review-of-sums-and-polls](runs/review-of-sums-and-polls.md) | an independent review of checksums, confirmed sums and polls |
| [review-of-trees](runs/review-of-trees.md) | an independent review of sequential names, the recipes and export, and new sessions on slow links |
| [before-the-last-check](runs/before-the-last-check.md) | an independent review: the first lease on slow links, and earlier reproductions run again |
| [review-of-the-feed](runs/review-of-the-feed.md) | an independent review of the ordered feed |
| [review-of-installing](runs/review-of-installing.md) | an independent review of the packages, `roll`, `member replace` and asyncio |
| [review-of-long-names-and-calls](runs/review-of-long-names-and-calls.md) | an independent review of cell version 6, the quicker codecs, import and CI |
| [review-of-zookeeper](runs/review-of-zookeeper.md) | an independent review of ZooKeeper's port and model |
| [review-of-versions-and-addresses](runs/review-of-versions-and-addresses.md) | an independent review of old data, versions, grace periods and addresses |
| [review-of-packed-state-and-shards](runs/review-of-packed-state-and-shards.md) | an independent review of packed state, the loader, catching up and the master's shards |
| [review-of-running-shards](runs/review-of-running-shards.md) | an independent review of the shards that run beside the coordinator, and of cheaper changes |
| [recorded-check-with-crowds](runs/recorded-check-with-crowds.md) | an independent check of what clients saw, with crowds of cachers, zones, listings and feeds |
| [recorded-check-version-5](runs/recorded-check-version-5.md) | the recorded check with cell version 5, upgrades and ZooKeeper's port: no wrong answer, and long waits on a starved machine |
| [last-recorded-check](runs/last-recorded-check.md) | the recorded check of the release, with notice and cell version 6: no wrong answer, and one wait of 7 s after every server restarted |
| [review-of-shared-feed-calls](runs/review-of-shared-feed-calls.md) | leads about feeds that share a call, and a barrier's waits: none was a bug |
| [last-violations-of-the-simulator](runs/last-violations-of-the-simulator.md) | thirteen seeds traced: one fault of the simulator, one cell with half of its voters bad, and two known issues |
| [reproductions-at-version-8](runs/reproductions-at-version-8.md) | the reproductions, kazoo, old data, a cell beside its restoration and ext4 without a journal, with two fixes |
| [sweeps-at-version-8](runs/sweeps-at-version-8.md) | 20,000 seeds of the simulator and half an hour of torture, on the last code |
| [last-check-of-version-8](runs/last-check-of-version-8.md) | the recorded check of every promise after the last change, with the history, agents, mirrors, floods and 0.7's programs |
| [last-check-of-version-7](runs/last-check-of-version-7.md) | torture, the recorded check, the simulator, the reproductions and the main job, after the last fixes |
| [last-check](runs/last-check.md) | the rest of that check: 40,000 seeds, torture, power cuts, the upgrade and the reproductions, and two fixes |
| [review-of-crowds](runs/review-of-crowds.md) | an independent review of the queue of logins, scouts, moved sessions and the master's symptoms |
| [review-of-dialling-and-overload](runs/review-of-dialling-and-overload.md) | an independent review of the one dialler, and of the loops of overload |
| [review-of-notice](runs/review-of-notice.md) | an independent review of notice, the first lease, and work without a hand-off |
| [check-of-imports-and-zookeepers-port](runs/check-of-imports-and-zookeepers-port.md) | an independent check of staged imports, ordered pongs and watches; a reading that imports starved |
| [check-of-what-cannot-be-fixed](runs/check-of-what-cannot-be-fixed.md) | an independent check of the arguments that some wrong answers have no fix |
| [check-of-version-8](runs/check-of-version-8.md) | an independent check of the floor, leases, lanes and numbering: a hidden rollback, and a false stop of the clock |
| [check-of-caches-and-stages](runs/check-of-caches-and-stages.md) | an independent check of the horizon, uncached names, the stages and fan-outs |
| [check-of-the-history](runs/check-of-the-history.md) | an independent check of history and undo, and of files that are cut in steps: four leaks, and a sound file deleted |
| [check-of-java-agent-and-mirror](runs/check-of-java-agent-and-mirror.md) | an independent check of Java, the agent, mirrors and queues: a copy that stayed different, and renewals that overtook one another |
| [reading-of-the-threads](runs/reading-of-the-threads.md) | an independent reading of the stages, the paced fan-out and the replaced tests, with runs under the race detector |
| [check-of-shards-and-refusals](runs/check-of-shards-and-refusals.md) | an independent check of shards and refusals: an overload that ended an election, and a feed that waited for a dead replica |
| [check-of-disks](runs/check-of-disks.md) | an independent check of unread files, checks of the disk and renewed folders, on failing sectors and through power cuts |
| [check-of-refills-and-early-polls](runs/check-of-refills-and-early-polls.md) | an independent check of dropped states, early polls and declared bad disks, through power cuts, and of the tests that changed with them |
| [costs-at-b30bd03c](costs-at-b30bd03c.md) | what each fix of release 0.3 cost |
| [contradictions-in-the-manual](runs/contradictions-in-the-manual.md) | where the manual contradicted itself, or the brief |
| [faults-put-down-to-starvation](runs/faults-put-down-to-starvation.md) | faults that had been blamed on a starved machine |
| [small-tests-of-large-fleets](runs/small-tests-of-large-fleets.md) | which waits of large fleets a small test can show |
| [thousands-of-follow-streams](runs/thousands-of-follow-streams.md) | thousands of `Follow` streams at one server |
| [power-loss](power-loss.md) | on real machines |

## Speed and features

| page | subject |
|---|---|
| [baseline](baseline.md) | the first figures |
| [full-size](full-size.md) | the bottlenecks, in order |
| [wakings](wakings.md), [cold-start](cold-start.md), [overload](overload.md), [crowds](crowds.md) | the next four: CPU, empty caches, too much work, and fan-out. `overload` is **partly superseded** by [one-window](one-window.md), and `crowds` by [busy-names](busy-names.md) |
| [herds-at-size](herds-at-size.md) | starvation, a herd and a mass expiry at a quarter of a region; windows that follow the load. **Partly superseded** by [one-window](one-window.md) |
| [one-window](one-window.md) | one window of credit, sized by the wait at the master; refusing only the excess; logins at one delay |
| [overload-loops](overload-loops.md) | the ways in which overload fed itself, one queue and one limiter, and herds of each kind. **Partly superseded** by [one-window](one-window.md) |
| [shares](shares.md) | a share of memory and time for each principal, and what a bystander keeps beside a flood |
| [lapse](lapse.md) | caches after a lapse, waits across a failover, and proxies that are hung or only busy. **Partly superseded** by [horizon](horizon.md) |
| [stalls](stalls.md) | the last milliseconds of the steady p99: stacks, deleted files, and what was only noise |
| [triple](triple.md) | three times the main job on one machine: the tries, and why it misses |
| [million](million.md) | a million sessions, on separate machines and on shared connections: the bottlenecks, in order |
| [muster](muster.md) | the longest step in a write to a name that a million cache |
| [fill](fill.md) | what one cache entry costs the master and the stores |
| [memory](memory.md) | where a server's memory goes, how much log to keep, a replica's start, and a killed master's sockets |
| [refilling](refilling.md) | a follower that drops its state before a snapshot, transfers that resume, and writes that wait for one that is catching up |
| [catching-up](catching-up.md) | a log that is kept by need, snapshots from followers, and a store that keeps up with a burst. **Partly superseded** by [refilling](refilling.md) |
| [peak](peak.md) | the most writes a second: fresh pages, Saves, the loop, and the depth of the log |
| [bulk-memory](bulk-memory.md) | a bound on what is unsaved, garbage that follows a collection's cost, and pages that Go did not count |
| [disk-stalls](disk-stalls.md) | removals, restarts and backups that held up the log's syncs |
| [store-cpu](store-cpu.md) | larger writes, a batch that is used again, and the store's roofline |
| [follower-cpu](follower-cpu.md) | saves once a second, a block cache that memtables had emptied, and reads in key order |
| [wakings-again](wakings-again.md) | the main job's CPU traced, and twenty variants each timed by itself: fewer idle threads, entries and polls |
| [change-cost](change-cost.md) | what a change costs the coordinator, the gap between entries, and the replicas' memory |
| [failure-detection](failure-detection.md), [cache-lease](cache-lease.md) | two timeouts, each tried several ways. The cache lease's length is **superseded** by [busy-names](busy-names.md#6-the-wait-for-a-dead-cacher) |
| [interest](interest.md), [events](events.md), [contents](contents.md) | three designs, each built both ways |
| [first-reads](first-reads.md) | no interest for a name that is read once: seven policies of admission on thirteen traces |
| [separate-machines](separate-machines.md) | the main job over a network |
| [region-lab](region-lab.md) | what the lab costs at the size of a region, and what gives way first |
| [packed-state](packed-state.md) | ten million names: nodes in slabs, a start on all the cores, and the caps |
| [session-cost](session-cost.md) | what a hit, a KeepAlive and a login cost the Go client and the proxy |
| [edge-cost](edge-cost.md) | where the cores of proxies and clients go, the floor of a frame, and why fan-out takes three |
| [edge-at-size](edge-at-size.md) | why proxies collect less often, and nap only in a large cell; what else was tried at size |
| [uncached-reads](uncached-reads.md) | `peak --reads` beside the peers, where a read's time goes, and proxies that keep the uncached answers that recur |
| [peak-and-failover](peak-and-failover.md) | what left the coordinator for peak writes, and where the milliseconds of a failover go |
| [write-path](write-path.md) | the stages of a write in the replicas, three small gains, seven designs that lost, and a narrow link traced |
| [peak-limits](peak-limits.md) | the three limits on peak writes, and small changes that did not raise them |
| [calls](calls.md) | each call through each interface, beside the peers' clients; the floor of a contended lock |
| [peers](peers.md) | how etcd and ZooKeeper are driven |
| [feed](feed.md) | a subscriber to a subtree holds only a revision, and proxies share its polls |
| [sequential-names](sequential-names.md) | names that need no invalidation, an atomic add, their recipes, times and export |
| [imports](imports.md) | imports that planned everything, and guarded each write. **Superseded** by [staged-imports](staged-imports.md) |
| [staged-imports](staged-imports.md) | imports that read as absent until one entry publishes them, in place of merging |
| [barrier-rounds](barrier-rounds.md) | a caller that names its round, so that no pass need be recorded |
| [wide](wide.md) | proxies find a popular name's cachers, acknowledge for them and share their reads |
| [notice](notice.md) | what a watcher costs, and caches that serve until the last cacher has been told. **Partly superseded** by [fanout-window](fanout-window.md) |
| [fanout-window](fanout-window.md) | a fan-out paced by the delay that it causes, workers that put calls first, and why it is still no quicker than etcd's |
| [fanout-collapse](fanout-collapse.md) | why the fifth publish was slow, a window that discounts the usual delay, and the least that a frame costs |
| [edge-frames](edge-frames.md) | half the allocations for a call, and why proxies send no fewer batches |
| [late-renewals](late-renewals.md) | a late renewal says what was missed, and the client keeps the rest of its cache |
| [region-machines](region-machines.md) | `region` on many machines: what gives way, and the mends |
| [where-the-time-goes](where-the-time-goes.md) | each phase of the main job on many machines, beside the limit of the hardware; and [the runs on one machine](runs/after-the-stages.md) |
| [many-machines-at-version-8](runs/many-machines-at-version-8.md) | the main job and `region`, up to scale 1, on many machines at cell version 8: the marks, where the time goes, and what machines they need |
| [figures-of-version-8](runs/figures-of-version-8.md) | the main job and a quarter of a region beside `1c4515cb`, the peers, and the upgrade under load, on 32 cores. The quarter has become slower |
| [figures-of-0.9](runs/figures-of-0.9.md) | the main job, a quarter of a region and the master's cost after the work on speed, with [the table from before](runs/before-the-speed-of-0.9.md), and what stands in the way |
| [testing-the-speed-of-0.9](runs/testing-the-speed-of-0.9.md) | what independent tests and a review found in that work, and in the fixes beside it |
| [after-the-credit](runs/after-the-credit.md) | the main job beside `1c4515cb` with its phases, and a million packed sessions, on 32 cores |
| [storms-at-version-8](runs/storms-at-version-8.md) | eleven storms, packed at 0.15; how hard a crowd of logins may press, and a backlog that shrank without end |
| [shards](shards.md) | a master on many cores: phases, against shards that run freely. **Partly superseded** by [stages](stages.md) |
| [region-on-one-machine](region-on-one-machine.md) | a quarter of a region on 32 cores, and what would break at ten million sessions |
| [packed](packed.md) | a million sessions on 32 cores, with no sockets: what that costs, what it leaves out, and how `1c4515cb` does |
| [packed-drivers](packed-drivers.md) | why packed drivers stalled in collections, what a session keeps, and what limits a run at scale 1 |
| [zookeeper-model](zookeeper-model.md) | ZooKeeper's nodes as files with children, invalidation without prediction, and the comparison with a real one |
| [zookeeper-front](zookeeper-front.md) | ZooKeeper's port: one call at a time, events merged by zxid, and a lease that the server counts |
| [zookeeper-acls-at-other-ports](zookeeper-acls-at-other-ports.md) | who passes ZooKeeper's ACLs at the other ports |
| [zookeeper-events-and-leases](zookeeper-events-and-leases.md) | when a ZooKeeper client may be sent an event |
| [zookeeper-pongs-in-order](zookeeper-pongs-in-order.md) | pings that wait their turn, what that costs a short timeout, and the lease of a client that is not read |
| [zookeeper-watches-that-never-lie](zookeeper-watches-that-never-lie.md) | which watches ZooKeeper's ACL binds, a note that cannot be kept, and signed numbers |
| [zookeeper-marks](zookeeper-marks.md) | ZooKeeper's port beside ZooKeeper and at full size; long names, and many ephemeral nodes |
| [java](java.md) | a library with no dependency and no cache, and one rule for finding a server |
| [java-network](java-network.md) | why Java keeps its own connections, names and threads |
| [agent](agent.md) | cached reads for every language, whose session holds a lock, and who may call |
| [mirror-between-cells](mirror-between-cells.md) | a copy whose every transaction writes its record, and its lag |
| [overtaken-renewals](overtaken-renewals.md) | repeats of the call `KeepAlive` that cost one another their answers |
| [shared-cell](shared-cell.md) | every principal's usage, headroom, ZooKeeper's clients without TLS, and Prometheus's discovery |
| [roll-call](roll-call.md) | a caller greets its addresses itself before it takes a cell, and goes on looking for a restoration |
| [waiting-on](waiting-on.md) | why a session in jeopardy waits past the grace period for a crowded cell |
| [order-of-a-revert](order-of-a-revert.md) | the order in which a revert of several transactions opens nothing on the way |
| [one-flow-control](one-flow-control.md) | for whom a busy principal is held back, credit at completion, and what is left to do |
| [releasing](releasing.md) | a version without tags, packages, `bastion roll`, Kubernetes and the role for backups; release numbers, and bugs apart from limits |
