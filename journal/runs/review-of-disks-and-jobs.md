# An independent review of failed syncs, numbers, jobs and front ends

It tried to break [failed-sync](../failed-sync.md), [numbers](../numbers.md), [lock-without-a-cgroup](../lock-without-a-cgroup.md), [python-endings](../python-endings.md) and [front-ends](../front-ends.md).

## What broke

| finding | outcome |
|---|---|
| In tooz, a watchdog releases a block's lock and a second thread takes it. The block's own `release` then freed that grant. `b30bd03c` returned false, and the assertion had been dropped. | Fixed. |
| After a `chown -R` of stopped replicas' witnesses, a `--require-proof` cell needed a vouch, and no log named the cause. | A start now says so. The proof is still lost: by its times a `chown` looks just like a backup written over the file. |
| The test of a store with one blob file passed without its fix. Saving the last record again made a second file. | It now fails without it. |
| Nothing tested `MISSING` for a lost last segment below cell version 4 any more. | It is tested at both. |
| A `Poll` in JSON with a deadline of 21 s gives status 200 and a broken body. | That is the design, but it is a break for callers. |
| A relay notes the revision in any frame, so one from another cell's master makes it refuse its own. | Shown only with made-up frames, and left. From version 4 a frame that nobody asked for has no revision. |

## What held

- The tests of `fence`, of certificates and of Pebble's depth fail without their fixes.
- The simulator now fails if a proxy ever says that its cell has gone back. None did in 4,000 seeds, with clocks wrong by up to a minute. A gap that is one too long fails 7 seeds of 20.
  Seed 1109 failed otherwise, by an oracle that did not wait for a skip, which had been mended meanwhile.
- A `--require-proof` cell of `b30bd03c` was killed whole, and a bare majority came back on the new program. A rollback, the raise, six restarts of all and 40 requests to hand over followed. Its proxy refused nothing, and a job kept its lock.
- Three failed syncs on ext4 lost nothing. A first run never got as far as a fault: its cell did not start, and the cause was not found.
- By reading, no failed sync can lie before the last two segments with frames, and no small file is believed after one.
- The runbook's restores work.
- Without a cgroup, the job of a frozen holder stopped over 2 s before the next holder began: exclusive, shared, elected, queued, and with a lock-delay above the grace period.
- The fresh process keeps descriptors, limits, `nohup` and statuses.
- Python's exit keeps a lock that has a lock-delay or a daemon thread, and a forked child's exit leaves its parent's alone. It does not see threads made with `_thread`, or child processes.
- No empty or zero guard that was tried got through JSON, the command line or Python.

Not tried: systemd itself, real swap, and real clocks that are decades off. The limit on streams and the resolver were not run.
