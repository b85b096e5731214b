# Leaders with a short lease and grace period die with the master. See handover_ms.silent.
# Each lock has so many candidates that some survive.
name: tallowmere-short-grace
extends: tallowmere.yaml

locksets:
  quick: {count: 200}

groups:
  quick:
    sessions: 1600
    lease: 3s
    grace: 5s
    elect: {on: quick, check: true}

events:
  - {at: 10s, do: kill_master, for: 10s}
  - {at: 10s, do: crash_clients, group: quick, count: 400}
