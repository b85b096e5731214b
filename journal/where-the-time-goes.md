# Where the time goes

## The question

On 32 cores the main job's clients, proxies and replicas wait for each other's cores, share one disk, and have a round trip of 50 µs. It has not been timed on separate machines for several releases.
**With a machine for each server, in TLS and three zones, how far is each phase from the hardware's limit, and is the rest computing, sending, disk or waiting?**
`tallowmere` has no burst, so `region` at 0.25 is run for that.
