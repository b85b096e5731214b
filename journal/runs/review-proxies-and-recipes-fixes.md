# Review of the fixes for stranded clients, request fragments and the recipes' outages

An independent review tried to break the fixes for proxies that cannot serve, clients that search in an outage, request fragments, the resolver, `Redial` and the Python examples.
It ran on four cores of a busy machine.

## Reproductions

All 11 that it ran held: a large commit with a short lease, three cases of proxies that pass only small packets, two of proxies that reach only a minority,
the dials in an outage, the firewalled client, and three cases of the Python examples. It did not rerun the resolver's, which the tests of that package now cover.

## What broke

- [A frame in small fragments was decoded outside its sender's turn](../bugs/large-commit-on-a-slow-link-never-ends.md), both at the port for frames and behind a gateway. Both are fixed.
- [An idle client that could reach only part of the majority usually missed it](../bugs/outage-set-every-client-dialling.md), in Go and in Python. That is fixed where packets are dropped
  or there is no route, and is a known issue where a firewall refuses connections.
- Clients are still slow to leave a standalone proxy on a narrow link. A test with a real relay and session now shows it: they take 6.8 s, and under 5 s at a replica's own proxy.

## What held

Eight writers shared a session with a lease of 5 s, and made 1,144 guarded writes of up to 250 kB in 40 s, under the race detector. Their connection was cut 175 times in the middle of a write to it,
and 281 of the calls were cancelled. No write was made twice, lost or corrupted.

These were only read, and no fault was found: fragments after a move to an older proxy, the memory charged for them, the recipes' retries after `ErrPermission`,
and `/readyz` of a proxy that is cut off. Three choices stand as their journal files and the docs describe them: a publisher chooses the name that the resolver verifies unless the channel names one,
`Redial` knows a restored cell by its name, and a proxy that passes only small packets is ready again after a failover.

## Changed tests

- Python's test of slow handshakes has a new schedule, because the rule changed: the wait grows after four handshakes, and not after one. It still checks every time exactly, and that the wait grows.
- `TestCacheHitDoesNotAllocate` takes the fewest of up to ten counts. A hit that allocates does so in every count, so the test catches what it did.
- Two reproductions for the Python examples run the Python client in place of `cache.py`, which it replaced. Their faults and limits are the same.
- The review itself changed the tests, in Go and Python, that an idle client tries only enough replicas. Their dials now end with a real refusal, since silence no longer counts. The expected numbers are the same.

This review changed the Go and Python tests that an idle client tries only enough replicas. They were read independently afterwards, and are as strict: their dials now end in a real refusal, and the counts that they expect are the same.
