# The checks after the work on safety and bounds

These ran on a 32-core AMD EPYC virtual machine, most of them at once, after the last change to the servers and the library (`6810d27`).

| check | command | outcome |
|---|---|---|
| the simulator | `bastion-lab sim --seeds 200001-240000` | No wrong answer. [23 seeds failed](sweep-failover.md): 22 by two wrong oracles, and one by a documented wait. |
| torture | `bastion-lab torture --seed 201 --duration 10m`, and seed 202 | 1,097 faults, 1.45 million operations, no violation |
| the outside check | [its long form](outside-check-failover.md), with an upgrade from `f1bc38a` | passed, in 373 s |
| the models | `make model` | 94 searches, each as expected |
| the mutants | `make mutants` | Three survived. Their tests were sharpened, and now catch them. |

The three had been blunted by other changes. A master in doubt now found a successor that had none, an idle master's entries came too seldom for a paused follower to
learn of a commit, and two reads that arrived together no longer showed a quota being passed. The last was given a further case, and we did not find out why.

An independent review's two changes to the simulator's oracles were read by the author of the mend that they replaced, and found as strict.

## Failures seen on the way

- `TestLoadOfFleetThroughLossOfServers` lost a session once, under `-race` at a load average of over 100. That was before two mends of lost sessions, one
  [at the master](review-session-leases.md) and one [in starved clients](review-starved-clients.md). It has passed since, but nothing shows that either was its cause.
- `TestFramesAreForClientsAsThemselves` failed once because the gateway's refusal overtook the test's own `Send`. The test now reads the refusal.
- `TestBystanderIsServedBesideAHostileTenant` failed once when it was held to two cores that a load of 200 was also using. A bystander's lock was not answered in time.
  Alone on two idle cores it passed, with a slowest call of 11.8 s.
- **That run of `make test` on two cores, which took 27 minutes, also failed `TestLoadAsShipped`.** One session expired after the last fault had begun, when little else was using those cores.
  Three seconds before, four replicas logged within 0.2 s of each other that handshakes had waited too long, which suggests that the tests running side by side had starved everything. [A later look](two-cores.md) found the causes.

## The main job after the work on safety alone

`bin/bastion-lab run lab/workloads/tallowmere.yaml`, alternately, on an otherwise idle machine of the same kind. No run had a violation, a lost session, a needless election or a failed operation.
No work on speed had been done, and we claim no gain.

| | `ea71ce9` | `fa62b30` |
|---|---|---|
| worst second's p99, ms | 280, 272, 264 | 242, 251, 260 |
| steady p99, ms | 29.8, 16.0, 15.5 | 12.7, 11.8, 16.1 |
| servers' CPU, s | 559, 516, 503 | 473, 463, 467 |

[The runs with the bounds](failover-full-size.md) took 4% more CPU than `ea71ce9`, and these 10% less, on another machine. So the bounds and the new failover together may cost more than 4%.
