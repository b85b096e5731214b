package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// stopPatience is how long a server has, after SIGTERM, before it is killed.
const stopPatience = 10 * time.Second

// A fault is something that can be done to a server, and undone.
type fault struct{ do, undo func(*cell.Server) error }

func infallible(f func(*cell.Server)) func(*cell.Server) error {
	return func(s *cell.Server) error {
		f(s)
		return nil
	}
}

func (r *run) fault(e *workload.Event) fault {
	pause := fault{infallible((*cell.Server).Pause), infallible((*cell.Server).Resume)}
	switch e.Do {
	case workload.KillMaster, workload.KillReplica, workload.KillCell, workload.KillProxy:
		return fault{infallible((*cell.Server).Kill), (*cell.Server).Restart}
	case workload.StopMaster:
		return fault{func(s *cell.Server) error { return s.Terminate(stopPatience) }, (*cell.Server).Restart}
	case workload.PauseMaster, workload.PauseReplica, workload.PauseProxy:
		return pause
	case workload.IsolateMaster, workload.IsolateReplica:
		if r.PauseToIsolate {
			return pause
		}
		return fault{(*cell.Server).Isolate, (*cell.Server).Rejoin}
	case workload.WipeReplica:
		return fault{(*cell.Server).Wipe, (*cell.Server).Restart}
	case workload.SlowDisk:
		return fault{
			infallible(func(s *cell.Server) { s.SlowDisk(e.Delay.Duration) }),
			infallible(func(s *cell.Server) { s.SlowDisk(-e.Delay.Duration) }),
		}
	default:
		panic(fmt.Sprintf("local: %s is not done to servers", e.Do))
	}
}

// victims draws the servers for the nth occurrence.
func (r *run) victims(n int, e *workload.Event) []*cell.Server {
	master := r.masters.latest()
	switch {
	case e.Do == workload.KillCell:
		return r.cell.Replicas
	case e.Do.StrikesMaster():
		return []*cell.Server{master}
	}
	candidates := slices.Clone(r.cell.Replicas)
	if (e.Do == workload.KillProxy || e.Do == workload.PauseProxy) && len(r.cell.Proxies) > 0 {
		candidates = slices.Clone(r.cell.Proxies)
	}
	r.w.Rand("servers", n).Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	candidates = slices.DeleteFunc(candidates, func(s *cell.Server) bool { return s == master || !s.Up() })
	return candidates[:min(e.Count, len(candidates))]
}

// A blow is the beginning or the end of an occurrence.
type blow struct {
	at   time.Duration
	n    int
	undo bool
}

// strike does the events that befall servers, with times counted from begin.
func (r *run) strike(ctx context.Context, begin time.Time) error {
	schedule := r.w.Schedule()
	var blows []blow
	for n, o := range schedule {
		if o.Do.StrikesServers() {
			blows = append(blows, blow{o.Begin, n, false}, blow{o.End, n, true})
		}
	}
	slices.SortStableFunc(blows, func(a, b blow) int { return cmp.Compare(a.at, b.at) })
	struck := map[int][]*cell.Server{}
	for _, b := range blows {
		if !sleepUntil(ctx, begin.Add(b.at)) {
			return nil
		}
		o := schedule[b.n]
		act, what := r.fault(o.Event).undo, "end of "+string(o.Do)
		if !b.undo {
			act, what = r.fault(o.Event).do, string(o.Do)
			struck[b.n] = r.victims(b.n, o.Event)
			if o.Do.StrikesMaster() || r.breaksQuorum(struck[b.n]) {
				r.masters.excuseOne(begin.Add(o.End))
			}
		}
		r.Report("%s %s: %v", seconds(b.at), what, names(struck[b.n]))
		if err := atOnce(struck[b.n], act); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
	return nil
}

// breaksQuorum reports whether striking the victims leaves no majority of replicas up.
func (r *run) breaksQuorum(victims []*cell.Server) bool {
	before, after := 0, 0
	for _, s := range r.cell.Replicas {
		if s.Up() {
			before++
			if !slices.Contains(victims, s) {
				after++
			}
		}
	}
	return after < before && after <= replicas/2
}

func atOnce(servers []*cell.Server, act func(*cell.Server) error) error {
	errs := make([]error, len(servers))
	var acts sync.WaitGroup
	for i, s := range servers {
		acts.Go(func() { errs[i] = act(s) })
	}
	acts.Wait()
	return errors.Join(errs...)
}

func names(servers []*cell.Server) (list []string) {
	for _, s := range servers {
		list = append(list, s.Name)
	}
	return list
}
