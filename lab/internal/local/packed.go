package local

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

const (
	// proxiesPerDriver leaves the sessions of one that fails several to go to, and keeps a driver's heap quick to collect.
	proxiesPerDriver = 6
	// callsPerDriver, in a second, take about a core with the events that follow from them.
	callsPerDriver = 20_000
	// packedConnections is what a real proxy holds, whatever this machine's limit on descriptors.
	packedConnections = maxDescriptors - maxDescriptors/20
)

// planPacked gives every driver the same number of proxies, and so a few more in all than a real fleet needs.
func (r *run) planPacked() error {
	if _, isBastion := r.System.(system.Bastion); !isBastion {
		return errors.New("only Bastion's own sessions can be packed: leave out --packed")
	}
	if r.Proxies == Enough {
		r.Proxies = proxiesFor(r.w, packedConnections)
	}
	if r.Proxies < 1 {
		return errors.New("packed sessions need proxies: leave out --packed or --proxies")
	}
	if r.Shards == Enough {
		r.Shards = max(divideUp(r.Proxies, proxiesPerDriver), int(math.Ceil(callsPerSecond(r.w)/callsPerDriver)))
	}
	if r.Shards < 1 || r.Shards > maxShards {
		return fmt.Errorf("cannot run %d drivers on one machine: lower the scale or the rate", r.Shards)
	}
	for _, e := range r.w.Events {
		if e.Do == workload.CutProxies && e.Count == 0 {
			return errors.New("packed sessions cannot go to the replicas, as cut_proxies without a count has them do: leave out --packed")
		}
	}
	_, struck := proxiesStruck(r.w)
	each := max(divideUp(r.Proxies, r.Shards), struck+1) // a session can move only within its driver
	each = divideUp(each, r.w.Zones()) * r.w.Zones()
	r.Proxies = each * r.Shards
	return nil
}

func divideUp(n, by int) int { return (n + by - 1) / by }

// callsPerSecond returns about how many operations are not sure to be hits, with every stream at once.
func callsPerSecond(w *workload.Workload) (rate float64) {
	for _, g := range w.Groups {
		for _, s := range g.Ops {
			switch {
			case s.Watch:
			case s.WorkingSet > 0 && s.Op == workload.Read:
				rate += s.Rate / 10 // nearly all are hits, but they are made
			default:
				rate += s.Rate
			}
		}
	}
	return rate
}

// hostProxies deals a driver its proxies, and returns the arguments that tell it so.
func (r *run) hostProxies(driver int, s *shard) (args []string) {
	for i := driver; i < len(r.cell.Proxies); i += r.Shards {
		p := r.cell.Proxies[i]
		args = append(args, "--packed-proxy", fmt.Sprintf("%s,%v,%s", p.Name, p.Addr, r.w.ZoneOfPackedProxy(i, r.Proxies)))
		p.HostIn(func(signal cell.Signal) {
			_, _ = fmt.Fprintln(s.stdin, p.Name, signal) // a driver that has ended is reported, and has no more proxies
		})
	}
	return args
}

// packedRuntime is driverRuntime for packed drivers, which schedule their own collections.
//
// While it collects, a driver needs about twice its usual CPU, and more for the collector. With too few threads for that its caches lapse.
func (r *run) packedRuntime() []string {
	const threads = 8
	debug.FreeOSMemory() // the set-up has left gigabytes
	return []string{fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), threads))}
}
