# What the fixes between `a02c09d` and `b30bd03c` cost

## Availability

- A cell [cannot grow](../docs/guarantees.md#a-cells-size) unless it was founded with `--grow-to` or `--require-proof`. It can still replace a member. One that is two or more below its size needs `bastion vouch` after most of its machines restart.
- From cell version 3 a voter, even a dead one, can be removed only once its replacement has caught up and is neither in doubt nor stuck, or together with a second voter. So a replacement takes a spare machine and a new name. `member add` returns before the new replica votes.
  A replica whose disk is full, or that syncs entries over a second later than a majority, is not counted as spare, and gets no vote or mastership. At any version, no sound voter can be removed while one that stays is in doubt or down, and status counts nobody as spare beside a voter in doubt.
  A cell that was founded with an even number of voters may return to that number, and then bears one failure fewer than with one more.
- If most replicas lose their tmpfs without a reboot, as containers can, the cell needs a vouch. A vouch is refused for a replica that knows that it has lost data.
- For 10 to 20 minutes after a replica has installed a snapshot, by estimate at full size, a difference between states may need an operator where it used to be repaired. A restart no longer ends a doubt.
- An operator's command needs the address of a server that has joined the cell. A proxy that was started during an outage will not do for `bastion vouch`.
- After a restore, ephemeral files wait 2 minutes, and not 8 s.
- While a gateway is of an earlier release, a JSON or gRPC holder that has moved to it from another, and then dies, [can keep its lock](bugs/overtaken-keepalives-ended-a-grace-period.md#cost) for the rest of a grace period.
- A holder that dies within a lease of coming back keeps its lock for the rest of a grace period. A lower `--grace` takes effect only after two minutes and the old grace period.
- `bastion lock` pauses its job a tenth of the lease sooner. Where it can, it puts the job in a cgroup of its own. On Linux it runs one more process, and [marks the job](../docs/cli.md#locks) in a resource limit that was unlimited.
  It takes about 55 threads of the user's limit on processes as it starts a job, and crashes before the job runs if it cannot have them. If that extra process cannot start, it exits 126.
  Without a cgroup it kills another user's daemon that the job leaves in another's PID namespace, and keeps the lock for up to 10 s while that dies.
  On a machine that starts processes faster than it can look at them, it also kills a job in place of pausing it.
- A replica whose disk fills during a large compaction restarts. A slow backup on a disk that is short of room is cut off sooner.
- A replica whose disk is too small for a second copy of the files writes more to remove old values, and may pause its saves for that. A follower that was full waits up to 2 s for its next snapshot, and not 0.2 s.
- After a restart of the whole cell, changes wait for two audits, 0.2 s apart, if the files take over half of its cap.
- A replica that cannot read one of its files for 15 s as it starts sets its data aside, and catches up from the others. If a passing fault does that to most replicas at once, the cell needs a [salvage](../docs/runbook.md#salvage).
- A master whose system calls are far slower than the others', as under `strace`, may hand over where it used to stay.
- A load that leaves a former master slow for over a second can [move the mastership](bugs/second-narrow-master-stayed.md#cost) twice a minute in a cell of five, where it was once. A load that [comes and goes](bugs/bursts-of-reads-move-the-mastership.md) needs shorter pauses to move it at each burst: on links of 10 Mbit/s, bursts of reads moved it 5 and 9 times in a minute where they had moved it 1 and 4, in two pairs of runs out of nine.
- When a [pool](../docs/limits.md#shares) has less than a 64th left, a principal that holds over a 65,536th of it gets no more. It used to get up to a 1024th.
- A proxy with under 8 GiB, or a replica with under 16, has [smaller budgets](../internal/budget/README.md#a-servers-memory), and so refuses calls or closes connections sooner. A proxy with 1 GiB holds about 1,000 HTTP or gRPC connections, where it held 4,000.
  A replica with 4 GiB keeps 512 MiB of log for a follower that is catching up, where it kept 2 GiB. Beyond 20,000 clients, a proxy needs 256 KiB of memory for each, and a replica 1 MiB.
  Under a flood of large writes, a replica with 1 GiB makes about two thirds as many as it did.
- In TLS, a client's half-received record counts against the budget for clients' buffers, and a stranger whose TLS hello is over 5 KiB counts as two. So a server that is full closes such connections sooner.
- A change that finds a proxy's pool full is sent again, where it failed at once with `ErrOverloaded`. If the pool stays full it ends with `ErrOverloaded`, after about half of its time. In one burst that shed a fifth to a third of the writes, which would all have been made in time.
  That takes a new field of the clients' protocol. If the proxy or the client is older, it ends with `ErrUnknownOutcome`.
- After a restore, `bastion dns` must be restarted.
- `bastion member add` waits until 0.75 s after an election, or 2.25 s if the master's `--members` differs from the log.
- `bastion restore` refuses an incarnation that a related cell's directory beside `--data` has reached. The [runbook](../docs/runbook.md#restore) has a stricter check too, so copy its first section again.
- The runbook's `stop_all` disables the replicas' units. If you give up a restore or a salvage and keep the old cell, [enable them again](../docs/runbook.md#restore). `restore_all` and Install refuse a machine that runs a replica.
- A restore or salvage that fails after it has begun to start the new cell leaves a file `unfinished`. No job restores again until you [finish it](../docs/runbook.md#restore).
- An HTTP request, a watch included, fails once its server has been cut off for 2 s, where it used to wait for about 10. So it does while a majority of the replicas are down. The time for which the master says that it keeps every server waiting, as when disks stall, does not count. It says so in a new field of its reports, which older releases neither send nor heed.
  A replica that is both slow and flooded [fails some requests too](bugs/gateway-that-was-cut-off-kept-its-callers.md#cost), though its calls are getting through. A change that is ended so can have an unknown outcome.
- A Python client whose servers are all silent begins up to one handshake a second, and a Go client one in 2 s, where they slowed to one in 6 or 8 s. The Go client does so after 24 s, or once its session has under 24 s left.
  So in storms after a freeze, with a grace period of 20 s, Go clients [dialled 14 to 83% more](runs/testing-final-fixes.md) than without that last rule.
- A Go client that is [far from its servers](bugs/far-client-forgot-how-long-a-handshake-takes.md#cost) spends up to 3 s, and not 1, at one that begins a handshake and then stalls.
- Replicas no longer start on the BSDs.
- Outside Linux, `bastion lock` and `bastion elect` [exit 126](../docs/cli.md#locks) without running their command. The flag `--allow-escape`, which lifted that refusal in `847fe015`, is gone, so take it out of scripts on Linux too.

## Behaviour that callers see

- An `Acquire` that times out, or ends with its session, may also be `ErrUnknownOutcome`.
- A fenced HTTP response of known length is complete only once its handler has returned, even if it was flushed.
  One to `HEAD` or over HTTP/1.0 does not begin until then, so it cannot stream. Over HTTP/1.0 a body of more than 8 MiB must declare its length, and no middleware outside the guard may wrap the writer, or the answer is 505.
- If a fenced handler panics after its request has been overtaken, the guard logs the panic, and middleware does not see it.
- `Entries` and `bastion ls` hold a whole directory in memory, and can fail if it keeps changing. HTTP refuses a listing of over 128 MiB.
- `election.Observe`, `group.Watch` and `config.Value.Watch` no longer end with `ErrPermission` or `ErrLimit`.
- In Python, leaving a lock's block raises `Closed` if the client was closed inside it. The timeouts of `election.campaign` and of tooz's calls are for the whole call, and `leave_group` waits until the member is unlisted.
- In Python, `reopen` reports that another cell has taken its cell's place only once that cell has an id. Until then it keeps trying.
- A connection serves one session only.
- New certificates are good from 1970. A server of the previous release that is given one warns daily that it is near its end.
- The default cache lease is 2.3 s, where it was 4 s.
- `IfACLGeneration(0)`, and two different such guards on one step, are `ErrInvalid`.
- When its wait runs out, `bastion lock -w` asks once more, which in an outage can take up to `--timeout`.
- The previous release's `bastion member add` is refused by a cell at version 3.
- A replica with an empty disk joins its cell only once the master has committed an entry for it.
- A client or proxy that is given only a replica with an empty disk, or only a proxy that has yet to find a master, waits until that server has joined its cell.
- Until then, [status at such a replica](bugs/status-shows-another-cell.md) shows no master, and the members that have joined a cell as `unverified`.
- A new proxy [looks beyond the addresses in `--cell`](bugs/stray-led-a-proxy-to-another-cell.md) only once all of them, and every server behind a host name, have answered for one cell. Otherwise it waits until one of them has a master, so give it every member.
- A new proxy, client or command [lets its addresses vote](bugs/stale-address-led-to-another-cell.md) on which cell is meant. If they lead to different cells and none has a majority, it uses none. Unless the first server lists them all, it greets
  up to four more or so. If half of them or more are silent, it starts 1 to 3 s later, and later still from far away.
  A command that takes several steps [pays that only once](bugs/vouch-held-a-vote-for-each-name.md), though a hung server can still cost each step a second.
  Up to nine of the servers behind a host name decide that name's vote. So a start by name can take a few more handshakes and a second or two longer, and waits if the name leads to two cells equally.
  Dead servers count toward the total, so one stray beside three sound servers and three dead ones keeps every new caller waiting. Remove dead servers from lists and names.
  In Python, if fewer than three of up to nine addresses answer, each hung one costs a second.
  A replica that has no cell yet votes against any cell with another name, for as long as it answers. So an empty stray can make a caller wait, as any other stray can.
- `sessions`, `session`, `holders`, `slow`, `top` and `evict` [take part in that vote too](bugs/questions-were-answered-by-another-cell.md), so they take two or three greetings in turn where they took one, and seconds more beside hung servers. The vote has a `--timeout` of its own.
- A new proxy gives no status until some cell has won its vote. Beside silent addresses that takes a second or two. While they tie, read its log.
- A new proxy that is given one address, which is not a member's own, [greets it nine more times](bugs/stale-address-led-to-another-cell.md#a-stray-behind-a-load-balancer), all at once, before it joins.
  Its last 200 answers count too. So if one cell replaces another there while the proxy waits, it joins 2.5 s later, or 15 s or more beside a hung server.
- A new proxy [greets all its addresses at once](bugs/vote-was-slow-after-an-outage.md), and allows each 4 s, so it makes more handshakes as it starts.
- A claim that [may create its file](bugs/refused-lock-had-created-its-file.md), and loses the right to write as it waits, is `ErrUnknownOutcome` as well as `ErrPermission`. So `bastion lock` then exits 3.
  Over gRPC or JSON, its `STALE` says that the outcome is unknown. Such a claim can also take one more round of the log, if a change just ahead of it could have it refused.
- A `Release` that ends with its session may also be `ErrUnknownOutcome`.
- Over gRPC or JSON, `EXPIRED` from `Acquire` or `Release` [has a second detail](../docs/protocol.md#errors), which says that the outcome is unknown.
- In tooz, the `release` that follows one which timed out is taken for its repeat, and frees no other grant. Nor does the end of a `with` block whose own grant has been released.
- In tooz, a change of membership that times out goes on. Until it is answered, the coordinator's later changes to that group wait, and may time out too.
- `bastion handover` to a named replica begins up to a heartbeat later, and exits 3 if another handover overtakes it.
- `bastion handover` waits up to 2 s for a successor to be fit before it refuses.
- With `--json`, an integer of 2^53 or more is a string. That concerns cells of incarnation 32 and above.
- `bastion certs issue` repeats the certificate in `tls.key`.
- A member moves to a new address only a second after it has stopped at its old one.
- Small reads too are told to try again while a proxy's link is 96 MiB behind.
- `Dial` gives up on servers that it cannot trust only if they are at a majority of the addresses given. Each address of a host name counts as one, and one that has been of no use is dialled last.
- A client that is refused may go round its addresses once more for each host name that has several. A search for a better server also dials the name that the client is connected by.
- A proxy that has not reached the master for a second, while a follower still has it, counts as cut off. With an election timeout of over a second, a hung master has that effect too.
- In the clear, an HTTP/1 request that names the server by a public DNS name gets 403.
- A `PUT` over HTTP/1.0 needs a `Content-Length`, even to write an empty file.
- An HTTP/2 request that has a trailer is reset, whatever the trailer holds. An HTTP/1.0 request with a `Transfer-Encoding` gets 400, and so may one on a connection where a body has quoted the header of such a request.
- The absence of a name is not cached for a principal that may not read its directory.
- A server drops log lines when their reader falls behind.

## Speed and resources

- Under Python 3.12, a process that has used the client keeps twelve idle threads.
- Every reading of the clock, and so every cache hit, makes a system call.
- Work at the HTTP port is [limited](../internal/budget/README.md#work-at-the-ports), and busy principals share one rate.
- The master and each follower exchange probes of 18 KB/s each way, over a third connection. Where those show that the whole network is narrow, a failover takes up to 0.15 s longer.
- A proxy and a replica [send each other large batches in fragments](bugs/large-call-held-up-a-proxys-renewals.md), once both have been upgraded. That takes new fields in the proxies' protocol.
  A flood of large reads over a round trip of 100 ms made a fifth fewer, and one of large writes on one machine up to a third fewer.
- A session with a lease under 6 s sends a large request in fragments, and takes its replies a few at a time, at a round trip for each.
- In an outage, an idle client dials each replica that is down every 4 s.
- Clients that wait for a proxy's narrow link dial other servers, and start their calls again there.
- A client looks up the host name of each server that it learns of, before it needs to dial it.
- A snapshot that is too large for a follower's disk is sent up to six times in the first minute, and only then once a minute.
- From cell version 3, taking or releasing a lock whose path is over 128 bytes also saves its node's record again.
- To free a lock, or to overwrite a file that has been locked, takes each replica up to 5 µs longer among a million files.
- Sessions are weighed by what they really store, so a million of them need about 40 GB of disk, where 16 were advised.

Runs of [the main job](runs/main-job-after-the-fixes.md) and of [`sick-master`](runs/sick-master-after-the-fixes.md) compare the two releases.
In three of nine runs with the fixes, on a busy host, the clients fell seconds behind with their 400,000 reads a second.

## Formats and protocols

Cell version 3 [changes what the log holds](../docs/versions.md#the-cells-version). A data directory has new small files beside its log and store.
No protocol's version has changed: each new field or kind of message is one that the older release ignores, or is used only if the other end offers it.
