# A late renewal keeps the cache

**The problem.** A client asks for its renewal 300 ms before its cache lease ends. A longer stall voided its whole cache, and every
watch and read then asked the cell again. At scale 0.25 of `region`, 225,000 caches lapsed in five seconds, and the cell never recovered
([region-lab.md](region-lab.md)).

**What was built.**

- A master notes, for each session, the invalidations that went ahead without its acknowledgement. Renewals name them until they are acknowledged.
- A renewal has its epoch. A client keeps its cache after a lapse if the last renewal had the same one. That field is new, because nothing in a
  renewal said who had made it; the link has one too, since a master of an earlier release has an epoch but keeps no record.
- During a lapse a read of a cached name waits for the renewal, and sends nothing. Before, it sent a revalidation, whose verdict the renewal then voided.
  If the last renewal had itself run out on its way, as on a very slow link, reads ask as before.

| option | why not |
|---|---|
| Compare all of a session's interests with their versions at a late renewal | It costs every interest, some 60 a session in `region`, just when the master is late. The record costs only what changed. Not built. |
| Keep a pointer to each missed invalidation | A session that never acknowledges would pin their memory. Sessions keep numbers, and one bounded list keeps the names. |
| Keep the cache across epochs | The model finds a stale read (`KeepAcrossEpochs`). |

**The model.** `cache.pml` with `RECORDS=1` is safe in four settings, of 69,000 to 2.4 million states, with summaries, revocations, watches and
inherited waits. Three controls fail: keeping the cache across epochs, and not recording either kind of miss.

**What it leaves.** A lapse that spans a change of master still voids the cache, and costs a revalidation. The Python client keeps its cache,
but still asks during the lapse.
