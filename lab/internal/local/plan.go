package local

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// Enough asks for as many processes as the workload needs.
const Enough = -1

const (
	maxDescriptors = 20_000
	// imbalance is how much more than its share of the clients a proxy may draw.
	imbalance = 1.05
	// peerShare is the part of a peer's descriptors that its clients may have.
	// etcd's leader needs thousands for the renewals that are forwarded to it.
	peerShare = 0.6
	// changesPerProxy, in a second, keeps a proxy from being what is measured.
	changesPerProxy = 40_000
	fetchesPerProxy = 100_000
	// fetchesPerShard does the same for a driver, whatever the system.
	fetchesPerShard = 40_000
	// peerSessionsPerShard is low because the peers' clients are heavy, and all
	// those of a process wait for its garbage to be collected.
	peerSessionsPerShard = 4_000
	maxShards            = 200
	// sessionsPerCore is about what fills a core, from cold, with clients and proxies together.
	sessionsPerCore = 3_000
)

// connectionsPerProcess leaves a process some descriptors for other things.
func connectionsPerProcess() float64 {
	limit := unix.Rlimit{Max: maxDescriptors}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // if it will not say, assume the usual
	most := float64(min(limit.Max, maxDescriptors))
	return max(most-max(100, most/20), 1)
}

func (r *run) plan() (err error) {
	if r.Replicas = cmp.Or(r.Replicas, Replicas); r.Replicas < 3 {
		return errors.New("give three replicas or more")
	}
	if r.ServerCores != 0 {
		if r.serverCores, r.driverCores, err = cell.SplitCores(r.ServerCores); err != nil {
			return err
		}
	}
	if r.Profiles != "" {
		if r.TLS || r.System.Traits().Peer {
			return errors.New("the lab profiles only Bastion, in the clear: leave out --profiles")
		}
		if err := os.MkdirAll(r.Profiles, 0o777); err != nil {
			return err
		}
	}
	room := connectionsPerProcess()
	if r.System.Traits().Peer {
		if r.Proxies > 0 || r.w.Has(workload.DiskFaults...) {
			return errors.New("proxies, slow_disk and slow_disks are for Bastion only: leave them out")
		}
		r.Proxies = 0
	}
	if r.Packed {
		return r.planPacked()
	}
	if r.Proxies == Enough {
		r.Proxies = proxiesFor(r.w, room)
	}
	if r.Shards == Enough {
		r.Shards = max(shardsFor(r.w, room), processesForFetches(r.w, fetchesPerShard))
		if r.System.Traits().PeerClients() {
			r.Shards = max(r.Shards, int(math.Ceil(connections(r.w)/min(room, peerSessionsPerShard))))
		}
	}
	if r.Proxies < 0 || r.Shards < 1 || r.Shards > maxShards {
		return fmt.Errorf("cannot run %d proxies and %d drivers on one machine: lower the scale, or run shards on several", r.Proxies, r.Shards)
	}
	return nil
}

// clientPriority is the priority of drivers and proxies, whatever the system. Real
// replicas have machines of their own. Here, once the sessions can fill every
// core, a master that merely took its turn would be deposed for its silence.
func (r *run) clientPriority() cell.Priority {
	if r.w.Sessions() > sessionsPerCore*runtime.NumCPU() {
		return cell.Second
	}
	return cell.First
}

// connections returns the most that the drivers may have open. That of a
// crashed session is never closed.
func connections(w *workload.Workload) float64 {
	n := float64(w.Sessions())
	for _, g := range w.Groups {
		n += g.Churn.Rate * (1 + g.Churn.Crash*(w.Warmup.Duration+w.Duration.Duration).Seconds())
	}
	for _, o := range w.Schedule() {
		for name, g := range w.Groups {
			if o.Do == workload.LoseZone || o.Do == workload.CrashClients && o.Group == name {
				n += float64(o.Victims(g))
			}
		}
	}
	return n
}

// shardsFor returns the fewest that keep the groups apart, and within their descriptors.
func shardsFor(w *workload.Workload, room float64) (n int) {
	room *= float64(w.Sessions()) / connections(w)
	for fits := false; !fits && n <= maxShards; {
		n++
		var hands map[string]workload.ShardRange
		hands, fits = w.AssignShards(n)
		for name, hand := range hands {
			fits = fits && float64(w.Groups[name].Sessions) <= max(room, 1)*float64(hand.Count)
		}
	}
	return n
}

// proxiesFor adds spares for the clients of those that fail. A proxy that
// comes back is empty, so it does not make up for the next to fail.
func proxiesFor(w *workload.Workload, room float64) int {
	changes := 0.0
	for _, g := range w.Groups {
		changes += g.Rate(workload.Write, workload.CAS, workload.Delete)
	}
	needed := int(math.Ceil(max(connections(w)*imbalance/room, changes/changesPerProxy)))
	needed = max(needed, processesForFetches(w, fetchesPerProxy))
	if w.Has(workload.LoseZone) {
		needed = max(needed, 2) // with the spare, one in each zone
	}
	inAll, atOnce := proxiesStruck(w)
	return needed + max(atOnce, 1, min(inAll, needed))
}

func processesForFetches(w *workload.Workload, each float64) int {
	fetches := 0.0
	for _, g := range w.Groups {
		fetches += g.Rate(workload.Fetch)
	}
	return int(math.Ceil(fetches / each))
}

// proxiesStruck returns how many proxies the events strike, and the most at one time.
func proxiesStruck(w *workload.Workload) (inAll, atOnce int) {
	var earlier []workload.Occurrence
	for _, o := range w.Schedule() {
		if !o.Do.StrikesProxies() {
			continue
		}
		earlier = append(earlier, o)
		down := 0
		for _, e := range earlier {
			if e.End >= o.Begin {
				down += e.Count
			}
		}
		inAll, atOnce = inAll+o.Count, max(atOnce, down)
	}
	return inAll, atOnce
}

// ProxiesForWrites returns how many proxies a run would have that had few sessions, no faults, and this many writes a second.
func ProxiesForWrites(perS float64) int { return int(math.Ceil(perS/changesPerProxy)) + 1 }

// PeerScale returns the largest scale, up to 1, at which replicas with no
// proxies can hold a workload's connections. It allows for the loss of one, or
// for as many as the workload strikes: one that comes back is empty, so each
// loss leaves the survivors a quarter more.
func PeerScale(text []byte) (float64, error) {
	for percent := 100; percent > 0; percent-- {
		w, err := workload.Parse(text, float64(percent)/100)
		if err != nil {
			return 0, err
		}
		losses := 0
		for _, o := range w.Schedule() {
			if o.Do.StrikesServers() && !o.Do.SlowsCell() {
				losses += o.Count
			}
		}
		share := min(math.Pow(Replicas/(Replicas-1.0), float64(max(losses, 1)))/Replicas, 1)
		if connections(w)*share*imbalance <= connectionsPerProcess()*peerShare {
			return w.Scale, nil
		}
	}
	return 0, errors.New("the peers cannot hold a hundredth of this workload: give --scale")
}

// DemoScale returns a scale at which this machine can run the main job with
// ease, with its data under dir.
func DemoScale(dir string) float64 {
	// What scale 1 is allowed, with a wide margin.
	const cores, memory, disk, sessions = 100, 96 << 30, 60 << 30, 90_000
	const mostDrivers = 8
	scale := min(1, float64(runtime.GOMAXPROCS(0))/cores, freeMemory()/memory, mostDrivers*connectionsPerProcess()/sessions)
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) == nil {
		scale = min(scale, float64(fs.Bavail)*float64(fs.Bsize)/disk)
	}
	return max(math.Floor(scale*1000)/1000, 0.001)
}

// freeMemory returns the bytes on offer, or infinity if nothing says.
func freeMemory() float64 {
	number := func(file, after string) float64 {
		text, _ := os.ReadFile(file) // a missing file sets no limit
		if _, rest, found := bytes.Cut(text, []byte(after)); found {
			for field := range bytes.FieldsSeq(rest) {
				if n, err := strconv.ParseFloat(string(field), 64); err == nil {
					return n
				}
			}
		}
		return math.Inf(1)
	}
	return min(1024*number("/proc/meminfo", "MemAvailable:"), number("/sys/fs/cgroup/memory.max", ""))
}
