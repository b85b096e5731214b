# An independent review of packed state, catching up and shards

## What broke

**One altered bit could make a file seem absent (S5).** An absence rests on the parity of the buckets that its search passes. If a bucket lay beyond its home's group,
and a bit of its home was altered, deleting a neighbour ended the search before the group that showed it. Sessions and cached names use the same index.
A removal now checks all the groups that it may have changed. Three alternating runs on a busy machine showed no cost above the noise: to gain and lose an interest took 2.3, 2.0 and 1.9 µs before, and 2.2, 2.0 and 2.4 after.
The case is rare. Our first four tests of it passed, because another step happened to meet the bucket.

**A load held up to 2.3 times what its records weigh.** This is the peak of the live heap over the weight, for 12 MiB of one kind on one goroutine, sampled in one run each.

| | once loaded | peak before | peak now |
|---|---|---|---|
| files with long paths that have been locked | 1.0 | 2.3 | 1.0 |
| the same with short paths | 0.9 | not run | 1.5 |
| remembered errors, long; brief | 1.2; 1.5 | 1.8; 1.8 | 1.3; 1.5 |
| sessions with nothing | 0.6 | 1.5 | 1.2 |
| claims | 1.2 | 2.2 | 2.1, and 2.7 in a run on busy cores |

By calculation from these, one principal that fills both bounds can still make the receiver of a snapshot need about all of its memory. We did not run a replica out of memory. It is a known issue.

## What held

- **Versions 2 and 3 keep their meaning.** One random driver was built against `b30bd03c` and against this tree. Over 150,000 entries under tight caps, every outcome, audit and saved record was the same,
  though only the new one restarted. It wrote, deleted and made again files of each size, lists, locks and interests. Version 1 was not driven.
- **Restarts change nothing.** Likewise across a raise to version 4, between states that prepared, saved and reloaded at different moments, and with the loader's runs and groups shrunk to a few items.
- **No data race.** The race detector's build was altered to gather from one session, and to wake a thread for any work. It ran `region` at scales 0.001 and 0.002, the second with its faults, and torture seed 8300001.
  For seeds 8300003 and 8300005 it also had a log of 256 KiB, tiny batches for the loader, and followers sent snapshots of any size: 39 were installed. No run had a violation.
- **A staged snapshot** was given a failure at each of its 143 syncs, and a full disk at every third of some 860 changes, and then a power cut. The store was always the old one or the whole new one.
- Simulator seeds 8300001 to 8301500, and `make upgrade-test`.

Two things were only argued. A follower's snapshot can hold entries that its deposed master lacks; [the model's notes](../../model/README.md) say why that commits nothing.
And a new master's announcement waits for less than any answer does, by polls that need no client, so it cannot keep a sound cell from serving.

## Changed tests

Each is as strict as before, or went with what it tested: the hostile tenant's check of the cap, the altered bit at a master, the altered memory, the topic's pointer to its node, the loader's,
the follower that has yet to apply, and the log of a million sessions. Two allow a little more, by design. A stalled snapshot gives way after 2 s, not at once.
The tests of footprints need enough nodes to hide a fixed cost: the table of ACLs, and one slab of each size that is not full.
