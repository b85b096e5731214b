# Packages, and commands in place of the runbook's shell

## The problem

A trial by a new user found nothing to install, a version of `(devel)`, and 29 shell functions to paste before the first step.
The upgrade waited for the words `2 more failures`, so it could never succeed on three replicas, and every job knew of one proxy.

## The version

Go stamps a build with its tag or commit, but without tags calls it 0.0.0. A replica's release decides whether a majority may set its data aside (V4), so two programs must never share a name.
That ruled out a bare number given to the linker. `version.Number` only takes the place of Go's 0.0.0, which keeps the commit and `+dirty`, and works for `go install` too.
The first package still said `devel`, since this machine's `GOFLAGS` turn the stamp off. The build now asks for it.

## The tools

`tar`, `dpkg-deb`, `umoci` and `pip wheel`. GoReleaser was not tried: it would be one more large module for CI to compile, and the image and the wheel would still need steps of their own.
The test installs the package with the real `dpkg`, on an overlay for each machine, and types the blocks of `docs/installing.md`. It has no systemd and no container runtime: it runs the units' commands, and the image under `chroot`.
On a crowded machine it took 51 s, of which 42 were two compilations, so those now run side by side: 46 s, or 24 with a warm cache, and 260 at idle priority under a load average of 300.

The package restarts nothing, against Debian's custom, because a tool that upgrades all machines at once would restart all replicas at once.

## `bastion roll`

It runs the operator's command, and knows nothing of ssh or systemd. It goes on when every replica, freshly probed, says that it follows, and the master can spare as many as the cell's size allows.
Neither is enough alone: the master may not yet have missed a replica, and a follower does not know that it is slow. The list of proxies may be a second old, so it gathers that for 2 s, and waits as long after each.
Without the gathering, three replicas and a proxy took 4 to 6 s, from `b30bd03c` too; 247 writes through that upgrade and its undoing all succeeded. `TestRunbook` took 82 s before and 72 to 119 s after, as the load varied. Side by side on two crowded cores, the old took 152 s and the new 132.

At first it could not tell that a command had restarted nothing, or had returned before its restart; [a review](runs/review-of-installing.md) mended that. Two rolls at once are not kept apart.
Restoring and salvaging are still shell, in `deploy/runbook.sh`.

## Kubernetes

`init` is a Job that is run once, since an init container would found a second cell on a lost volume. The witness is in a subdirectory of an `emptyDir` in memory, whose own mode is 777.
An API server of version 1.34 accepted the manifests. No kubelet has run them.

## Backups

The role `backup` opens no session, so the state never holds a role that an older replica does not know. A server of an earlier release refuses its certificate.
The alert counts backups that replicas have sent, which needs no other exporter, but cannot see one that failed in its last sync.

## The manual

It had 32,000 words, and its prose was already dense. So most of the cut is by moving: the table of rules, the lists of metrics and alerts, the runbook's functions, a past comparison,
and the details of tooz, DNS and late watchers now lie beside what they describe. Rewriting saved only some 400 words.

## Release numbers

Releases were named by commit, which says nothing of their order, and the last two both called themselves 0.2.0. Counting on from there would have made the two hard to name, and given operators a second series of numbers to learn.
So release 0.N is the one that brought cell version N. Every earlier release brought one, so an old program's `--version` tells its number too. The cost is that 0.6 and 0.7 still print 0.2.0.

## Bugs, and limits

Two reviews found that the known issues mixed bugs with costs of the design, and that the changelog's 10,000 words hid its upgrade steps.
A row became a limit only if the journal or the manual gives the reason for choosing it. Where a fix is merely unbuilt, as for a vouch that comes too early, it stayed a bug. A limit keeps its test, and that test's name.
The changelog lost its lesser fixes, and still has 6,000 words, mostly upgrade steps and breaks. Several of those had been filed under fixes, such as changing exposed passwords.
