# Independent testing of the clients and connectors, a second time

The commit was `c540377c`. Every server and client was an unchanged program in a process of its own, on one heavily loaded machine.
The Go client and its recipes, the fences, the Python client and its tooz driver, the gateway, `/v1/files`, DNS, the examples and the file and lock commands were read first, and the likeliest faults were then tried.

## Under random faults

The faults were kills, pauses and isolation of replicas, pauses of a majority, and clients that were paused or cut off for up to 8 s. Clients had leases of 3 s and a grace period of 4 s, so sessions expired often.

- **tooz, in TLS.** Four runs had 84 faults in all. Three workers (two in one run) each shared one lock object among three threads, changed 25 memberships, and stood in an election.
  No two of about 9,500 grants overlapped against their modes. All 1,425 checks of a membership, made after the faults had healed, agreed with the calls that had been acknowledged, and there was always a leader then.
  No call of a worker that was running overran its timeout by more than half a second, or raised an error that was not tooz's.
- **Go's recipes and the Python cache, in the clear.** Three runs had 102 faults in all, with handovers and kills of the fenced server among them. One used the previous release's servers.
  They ran `election.Lead`, a `Durable` fence over HTTP and gRPC, the gRPC resolver, `config`, `cellfs`, `group.Watch`, and Python 3.10, 3.13 and 3.11, the last through `Frames` over gRPC.
  There were 72 spells of leadership, 23,000 fenced requests, 13,000 writes and 1.8 million reads. No read was stale, no two led at once, no fenced requests of different holders overlapped, and every watcher and resolver ended at the latest state.

The checkers were written for these runs, and were not themselves tested against forged records. They did not hold calls to P10's 5 s.

## What was found

Each was repeated, and passed with its trigger left out, but for the status of `ls` and the guards, which need no trigger and were run once or twice. None gave a lock two holders.

1. `bastion lock -w` exited 1, "is locked", for a lock that had been released and granted to it, when its server was paused. If its close did not get through either, the lock kept others out for 65 s, with a lock-delay of 10 s (R51). [Fixed](../bugs/lock-that-waited-said-busy-of-its-own-grant.md).
2. When its session expired, `bastion dns` forgot the replicas and the cell that it knew. If the replica in `--cell` was gone it said SERVFAIL from then on (R27).
   If another cell had taken that address, it answered with that cell's members while its own was well (R48). [Fixed](../bugs/dns-forgot-its-cell-when-its-session-expired.md).
3. A `Watch` or `Poll` at the gateway of a follower that was cut off said nothing for 11 s. Go and Python watchers at the same follower had the change within 4 s (R30). [Fixed](../bugs/gateway-that-was-cut-off-kept-its-callers.md).
4. Go's `Redial` forgot the proxies that the client knew. Behind a firewall that hid the replicas, and with its given proxy gone, `election.Lead` never campaigned again after an expiry. Python's `Candidate` did (R46, R27). [Fixed](../bugs/redial-forgot-the-proxies.md).
5. Go ignored `IfACLGeneration(0)`, and the first of two such guards on a step. [Fixed](../bugs/guard-of-an-acl-went-untested.md). `bastion ls` exited 2, and not 3, when it could not print (R51). [Fixed](../bugs/ls-that-could-not-print-blamed-its-input.md).
6. Under Python 3.12.1, which starts no thread once the main one has returned, a client that a worker thread went on using could not reconnect, and `Term.resign` in an `atexit` handler raised `RuntimeError`. 3.11.7 and 3.13.0 were sound (R118, R112). [Fixed](../bugs/python-3-12-could-not-dial-or-resign-at-exit.md).
7. A `PUT` over HTTP/1.0 with a body and no `Content-Length` emptied the file, and got 204 (R68). [Fixed](../bugs/put-over-http-1-0-emptied-the-file.md).

## Not covered, and leads

There were no disk faults, ACLs, quotas, renewals of certificates, or cells of mixed releases. The examples and `bastiontest` were not run, nor were fenced gRPC streams.

- Once, at a load average of about 200, a tooz worker could not connect to a new cell within its timeout of 2 s. It did not happen again in 3,600 connections, and was not traced.
- By reading, `bastion join`, and `bastion elect` without a command, exit 0 and say nothing when they are interrupted and their close is not confirmed within a second. The member or leader then stays listed. [They now warn](../bugs/join-left-its-address-without-a-word.md).
- By reading, tooz's `run_elect_coordinator` could record a term after another thread has replaced the expired session, and would then never campaign for that group again. It takes a pause at that very moment. [Fixed](../bugs/tooz-candidate-kept-a-lost-term.md).
- By reading, a call of `Acquire` that waits at a gateway which is cut off is silent for about 10 s, as in the third find. [Fixed with it](../bugs/gateway-that-was-cut-off-kept-its-callers.md).
- By reading, `Handle.Read` and `Handle.Write` fail with `ErrPermission`, and not `ErrGone`, if the name has been used again for a node that the caller may not use (R59). [That is so, and follows from the ACLs](leads.md#a-handle-and-a-new-node-that-the-caller-may-not-use).
