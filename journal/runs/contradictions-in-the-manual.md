# Where the manual contradicted itself, or the brief

An independent list of the promises of `10c139ec` ended with 26 such places. This is what became of those from 4 on, but for 8, 12, 15 and 22.
Each was checked by reading the code and the manual, unless its row says that it was run. None changed what a program does.

| | the contradiction | outcome |
|---|---|---|
| 4 | P10 allows 5 s and no lost session, but the known issues have longer waits and lost sessions. | **Open.** P10 stands as written, and each case is a row of the known issues. Its assumptions about round trips, leases and load also remain. |
| 5 | P10 says that a restarted process needs no operator, but one without its witness can need a vouch. | **Stays.** Such a process cannot tell its disk from an old one, and P10 lets P7 win. The runbook's table lacked the case, and now has it. |
| 6 | The reviewed rule suspends a voter after ten minutes, and the code after 50 s. | **Stays,** on purpose: see [suspension](../suspension.md). |
| 7 | Wall clocks may qualify only P13, but can also cost a vouch, or a session in TLS. | **Open.** The vouch is P13's defence itself: a log that looks weeks old may be a former member's. The session is a known issue. |
| 9 | P9 promises a watcher the latest state, but one ends at a quota of interests. | **A refusal of a new watcher,** with `ErrLimit`. In one run at the quota, a new `bastion watch` was refused, and one that was under way saw 60 quick writes, and another after a handover. By reading, a watcher that begins on a busy name is refused only when that calms. |
| 10 | P5 says that a client which cannot confirm its lease gives an error, but past the cache lease it waits. | **No conflict.** It never serves the cache then, and the brief lets requests wait. The error comes at the session's lease, or the call's deadline. |
| 11 | P14 holds across failovers, but a roll can give `ErrMissed`. | **No conflict,** since P14 allows that plain word. A restarted replica still has only the last few changes, as the manual says. |
| 13 | A dead cacher costs 2.3 s once, but a new master can start the wait again. | **Open,** as a known issue. The promise stands. |
| 14 | Clients keep their caches through a failover, but not after a late renewal. | **They keep them,** and revalidate each entry by its version. To trust them unasked gives a stale read in the model (`KeepAcrossEpochs`). The wait at a million sessions is a known issue. |
| 16 | A holder must stop in jeopardy, but a job without a cgroup runs on. | **Stays,** on purpose. That job is killed before its lock can move. The manual of `lock` says so. |
| 17 | The changelog calls repeated numbers fixed, and the guarantees a safeguard. | **Two things.** Numbers start from the time of day, which both say. The safeguard is a running client's refusal of a cell whose disks were all rolled back. |
| 18 | Numbers fit a JSON number, but not from incarnation 32. | **Words corrected.** `--json` prints those as strings, so none is rounded. |
| 19 | New clients refuse every earlier release, or only those without version 4. | **Words corrected** in the runbook, to the smaller refusal. The changelog's line is about `b30bd03c`, and is right. |
| 20 | The cell's limits hold at ZooKeeper's port, which passes them. | **Words corrected.** The port allows more, on purpose: 1 MiB in a node. Its errors cannot name a bound, since the protocol has only codes. |
| 21 | In the clear all are administrators, yet ZooKeeper's ACLs bind them. Nobody writes that tree, yet `import` does. | **Words corrected.** The ACLs bind callers of that port, and only an administrator's import writes. |
| 23 | Imported names may sort after new ones, but `import` refuses those. | **Words corrected,** to the stronger promise, which the code keeps. |
| 24 | Handovers add up to 3 s, but 2 s to a lease of 3 s. | **No conflict:** the second is within the first. Neither was measured again. |
| 25 | Three doc comments were stale. | **Corrected.** `cellfs` keeps its zero `ModTime`, since `If-Modified-Since` would otherwise give stale answers. |
| 26 | The list of promises in `lab` was behind the manual. | **Brought up to date,** with P14 and R131 to R289. Those rows do not name their tests yet. |
