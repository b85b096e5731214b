# One more read of the whole

The code was written by several hands at once, and then tuned. We read the main module from end to end, following a write, a cache hit, a
lock grant and a failover. A cache hit and a grant read straight. The rest did not, in these places.

| what a reader met | now |
|---|---|
| Whether a call is let in was decided in six files, and none named them all. | `relay/admission.go` and `master/admission.go`. The second begins with every step, in order. |
| A write went from `change.go` to `round.go` to `share.go` to `proposal.go`, and back through `share.go`. | Its whole way is in `change.go`. `share.go` keeps accounts, and calls nothing of the master's. |
| `node.serving`, the one check of the master lease, also dropped a deposed master. | `node/office.go`: the check changes nothing, and office is left at the two places where consensus can take it away. |
| That the newest stamp marks the live connection was argued three times. | `pb.Supersedes` |
| A read and a revalidation each tested C1 and C3 in the master, and C4 in the client. | `master.mayCache`, `session.keep` |
| The replica's loop, `state.Apply`, a client's leases and the end of a session were each in the middle of a longer file. | A file each. |
| A proxy copied each reply field by field, so a new field would have been lost without a sound. | `Reply.For`, with a test that walks the schema. |
| The relay had the time as a field and as an argument, where zero meant "do not probe". | The field. |
| In the master, `log` was the operators' logbook, and not the log. | `logbook` |
| `cmd/bastion` tuned the garbage collector, `wire` held everybody's `Sleep`, and the raw sleep was written twice. | `internal/server/tuning`, `clock.Sleep`, `clock.Doze` |
| `Client.Forward` was public, though only the gateway could call it. | `wire.Forward` |
| Five kinds of test each found ports in their own way. | `testcell.ReservePorts` |

Reading also found two [bugs](bugs.md): a guard that HTTP dropped, and a wrong exit status.
Little was dead. `deadcode` found nothing, since it takes a method to be live if reflection could reach it. A count of each name's uses outside
tests found three functions and five fields, which have gone, or gone to the tests.

We also looked for flaky tests. The main module's tests passed ten times of ten under `-race`, on a busy machine: seven times on two cores, and
three times on sixteen with `CI=true`. So did five or six shuffled runs, on two cores, of `cmd/bastion` and 17 other packages.

## Left as it was

- **`master.owed` looks at all of a session's debts on each KeepAlive.** Each is then either dropped for good or carried by the renewal, so the
  work follows what must be sent. Only a session that owes more than fits in a renewal is scanned in vain, and only until its cache lease lapses.
- **Each `Example` dials for itself.** A helper would save six lines a package, and leave the published example short of a program that can be copied.
- **Effort, rate and share keep their own files.** They are three rules with three reasons. What was missing was the page that lists them.
