# Comparing states: a rolling audit

## The problem

Checksums on disk cannot see a state that is wrong but well formed: a bug that is not deterministic, a stray write, a
founder restored from the wrong file. etcd shipped such a divergence for ten months, with a hash check that passed by failing.

## Options

| | sees | cost |
|---|---|---|
| hash the store now and then, as Chubby does | the disk's copy, not what is served | reads 2 GB on all five at once |
| a running sum, kept by every mutation | what mutations did, but no stray write | a hook in each, which a new one can forget |
| **hash a slice of memory at marked entries** | what is served | about 1 MiB hashed every 200 ms |

Each audit also covers the revision and the counts of everything, so a skipped entry shows at the next one. A single flipped
bit in a file shows when the cursor reaches it: by arithmetic, within ten minutes at Tallowmere's size. The cursor is
replicated, so failovers do not keep it at the start. Only the third option was built.

## Who is wrong?

If the master's hash were the standard, a bad master would stop four good replicas. Instead all send their digests to all,
and a replica stops only when a *majority* agree on another hash. It sets its data aside first, so that its next start
repairs it instead of serving the same state again (`TestReplicaThatDiffersStopsAndRepairsItself`).

A majority can be wrong, and there may be none: [versions](versions.md) says what was added for those cases.

The wording of remembered errors is left out of the hash, or a rolling upgrade that changed a message would stop replicas.

## What it does not do

A master whose memory goes bad serves from it until the audit comes round. Detection is not prevention.
