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

// stopTimeout is how long a server has, after SIGTERM, before it is killed.
const stopTimeout = 10 * time.Second

// A fault does something to a server, and returns how to undo it.
type fault func(*cell.Server) (undo func() error, err error)

func infallible(f func()) func() error {
	return func() error {
		f()
		return nil
	}
}

func kill(s *cell.Server) (func() error, error) {
	s.Kill()
	return s.Restart, nil
}

func pause(s *cell.Server) (func() error, error) {
	s.Pause()
	return infallible(s.Resume), nil
}

// cutPower ends a server so that nobody hears of it, and brings it back as from a reboot.
func (r *run) cutPower(s *cell.Server) (func() error, error) {
	s.Pause() // at once, since the firewall takes its time
	err := s.Isolate()
	s.Kill()
	s.Resume()
	if slices.Contains(r.cell.Replicas, s) && !r.System.Traits().Peer {
		err = errors.Join(err, s.ForgetWitness())
	}
	return func() error { return errors.Join(s.Rejoin(), s.Restart()) }, err
}

// fault returns what an event does to each of its victims, while a replica is master.
func (r *run) fault(e *workload.Event, master *cell.Server) fault {
	switch e.Do {
	case workload.KillMaster, workload.KillReplica, workload.KillCell, workload.KillProxy:
		return kill
	case workload.LoseZone:
		return r.cutPower
	case workload.StopMaster, workload.StopReplica:
		return func(s *cell.Server) (func() error, error) { return s.Restart, s.Terminate(stopTimeout) }
	case workload.PauseMaster, workload.PauseReplica, workload.PauseProxy:
		return pause
	case workload.IsolateMaster, workload.IsolateReplica:
		if r.PauseToIsolate {
			return pause
		}
		return func(s *cell.Server) (func() error, error) { return s.Rejoin, s.Isolate() }
	case workload.WipeReplica:
		return func(s *cell.Server) (func() error, error) { return s.Restart, s.Wipe() }
	case workload.SlowDisk, workload.SlowDisks:
		return func(s *cell.Server) (func() error, error) {
			s.SlowDisk(e.Delay.Duration)
			return infallible(func() { s.SlowDisk(-e.Delay.Duration) }), nil
		}
	case workload.SlowMaster, workload.NarrowMaster, workload.SlowLinks:
		return func(s *cell.Server) (func() error, error) {
			return s.Impair(cell.Impairment{Delay: e.Delay.Duration, Loss: e.Loss, Rate: float64(e.Rate)})
		}
	case workload.StarveMaster, workload.StarveServers:
		return func(s *cell.Server) (func() error, error) { return infallible(s.Starve(e.Share)), nil }
	case workload.CutMasterFromProxies:
		return func(s *cell.Server) (func() error, error) { return s.CutFromAllBut(r.cell.Replicas) }
	case workload.CutLink:
		return func(s *cell.Server) (func() error, error) { return s.CutFrom([]*cell.Server{master}) }
	case workload.CutProxies:
		return func(s *cell.Server) (func() error, error) { return s.CutFrom(r.cell.Replicas) }
	default:
		panic(fmt.Sprintf("local: %s is not done to servers", e.Do))
	}
}

// victims draws the servers for the nth occurrence. That of cut_link is the follower.
func (r *run) victims(n int, e *workload.Event, master *cell.Server) []*cell.Server {
	switch {
	case e.Do == workload.StarveServers:
		return r.cell.Servers()
	case e.Do == workload.LoseZone:
		zone := append(r.victims(n, &workload.Event{Do: workload.KillReplica, Count: 1}, master), master)
		return append(zone, r.cell.Proxies[:workload.InOneZone(len(r.cell.Proxies))]...)
	case e.Do == workload.KillCell || e.Do.SlowsCell():
		return r.cell.Replicas
	case e.Do.StrikesMaster() && e.Do != workload.CutLink:
		return []*cell.Server{master}
	}
	candidates := slices.Clone(r.cell.Replicas)
	if e.Do.StrikesProxies() && len(r.cell.Proxies) > 0 {
		candidates = slices.Clone(r.cell.Proxies)
	}
	r.w.Rand("servers", n).Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	candidates = slices.DeleteFunc(candidates, func(s *cell.Server) bool { return s == master || e.Count > 0 && !s.Up() })
	if e.Do == workload.StopReplica {
		slices.SortStableFunc(candidates, func(a, b *cell.Server) int { return cmp.Compare(r.restarts.count[a], r.restarts.count[b]) })
	}
	if e.Count == 0 {
		return candidates
	}
	return candidates[:min(e.Count, len(candidates))]
}

// A faultStep is the beginning or the end of an occurrence.
type faultStep struct {
	at   time.Duration
	n    int
	undo bool
}

func faultSteps(schedule []workload.Occurrence) (list []faultStep) {
	for n, o := range schedule {
		if o.Do.StrikesServers() {
			list = append(list, faultStep{o.Begin, n, false}, faultStep{o.End, n, true})
		}
	}
	slices.SortStableFunc(list, func(a, b faultStep) int { return cmp.Compare(a.at, b.at) })
	return list
}

// injectFaults does the events that befall servers, with times counted from begin.
func (r *run) injectFaults(ctx context.Context, begin time.Time) error {
	schedule := r.w.Schedule()
	struck, undos := map[int][]*cell.Server{}, map[int][]func() error{}
	defer func() {
		for n, undo := range undos {
			if schedule[n].Share > 0 { // starving is the one fault that would outlive the cell
				_ = atOnce(len(undo), func(i int) error { return undo[i]() }) // it cannot fail
			}
		}
	}()
	for _, b := range faultSteps(schedule) {
		if !sleepUntil(ctx, begin.Add(b.at)) {
			return nil
		}
		o := schedule[b.n]
		if b.undo {
			undo := undos[b.n]
			delete(undos, b.n)
			r.Report("%s end of %s: %v", seconds(b.at), o.Do, names(struck[b.n]))
			if err := atOnce(len(undo), func(i int) error { return undo[i]() }); err != nil {
				return fmt.Errorf("end of %s: %w", o.Do, err)
			}
			if o.Do.Restarts() {
				r.noteRestarts(ctx, struck[b.n], b.at, o.Do == workload.WipeReplica)
			}
			continue
		}
		master := r.masters.latest()
		victims, do := r.victims(b.n, o.Event, master), r.fault(o.Event, master)
		struck[b.n], undos[b.n] = victims, make([]func() error, len(victims))
		r.masters.allowChanges(provoked(o.Do, r.breaksQuorum(victims), begin.Add(o.End)))
		r.Report("%s %s: %v", seconds(b.at), o.Do, names(victims))
		err := atOnce(len(victims), func(i int) (err error) {
			undos[b.n][i], err = do(victims[i])
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", o.Do, err)
		}
	}
	return nil
}

// provoked returns how many changes of master a fault accounts for, and until when.
func provoked(do workload.Action, breaksQuorum bool, end time.Time) (changes int, until time.Time) {
	switch {
	case do.SickensMaster():
		return 2, end.Add(electionUnderWay)
	case do.StrikesMaster() || breaksQuorum && !do.SlowsCell():
		return 1, end.Add(settleTime)
	}
	return 0, end
}

// breaksQuorum reports whether losing the victims leaves no majority of replicas up.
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
	return after < before && after <= r.Replicas/2
}

func atOnce(n int, act func(i int) error) error {
	errs := make([]error, n)
	var acts sync.WaitGroup
	for i := range n {
		acts.Go(func() { errs[i] = act(i) })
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
