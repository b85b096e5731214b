# Fixes that are not yet in the product

None has passed CI or had an independent test. Apply one with `git am -3`, finish it, and delete its file.

| patch | what it has | what is known to be left |
|---|---|---|
| `silence-while-not-listening` | No session ends, and no voter is suspended, for a time in which nobody listened | Its results were not recorded. |
| `odd-requests-at-every-port` | Seeded requests through the relay, the gateway and ZooKeeper's port | A seed of some test failed while this was written, and was not traced. |
| `stricter-lab-checks` | The cache-hit guard, the lost zone, and torture with threads, notice, quotas and ZooKeeper's rules | The new torture has passed once. Neither old failure was reproduced. |
