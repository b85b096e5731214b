package local

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	pollInterval = 200 * time.Millisecond
	pollTimeout  = 2 * time.Second
	startTimeout = time.Minute
	// settleTime is how long after a fault is undone it may still cause an election.
	settleTime = 3 * time.Second
	// electionUnderWay takes its place for a master that was only sick: an election
	// that began while the fault lasted may end this much later.
	electionUnderWay = time.Second
)

// A masterWatch follows who is master, and counts the changes that no fault
// accounts for.
type masterWatch struct {
	system   system.System
	replicas []*cell.Server
	report   func(string, ...any)

	mu         sync.Mutex
	master     *cell.Server
	epoch      uint64
	allowances []time.Time // when each lapses, if the master is then seen to have survived
	changes    []masterChange
}

// A masterChange is an election after the first.
type masterChange struct {
	seen time.Time
	figures.MasterChange
}

// watch asks every replica, since any of them may be the one that is cut off.
func (m *masterWatch) watch(ctx context.Context) {
	var polls sync.WaitGroup
	for _, r := range m.replicas {
		polls.Go(func() {
			for sleepUntil(ctx, time.Now().Add(pollInterval)) {
				asked := time.Now()
				poll, cancel := context.WithTimeout(ctx, pollTimeout)
				name, epoch, err := m.system.Master(poll, r.Addr.String())
				cancel()
				if err == nil {
					m.observe(name, epoch, asked)
				}
			}
		})
	}
	polls.Wait()
}

func (m *masterWatch) observe(name string, epoch uint64, asked time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.IndexFunc(m.replicas, func(r *cell.Server) bool { return r.Name == name || r.Addr.String() == name })
	switch {
	case i < 0 || epoch < m.epoch:
		return
	case epoch == m.epoch && m.master != nil:
		m.allowances = slices.DeleteFunc(m.allowances, asked.After)
		return
	case m.master == nil:
		m.report("%s is master", m.replicas[i].Name)
	case len(m.allowances) > 0:
		m.allowances = m.allowances[1:]
		m.changes = append(m.changes, masterChange{time.Now(), figures.MasterChange{Master: m.replicas[i].Name, Provoked: true}})
		m.report("%s is master now, in epoch %d", m.replicas[i].Name, epoch)
	default:
		m.changes = append(m.changes, masterChange{time.Now(), figures.MasterChange{Master: m.replicas[i].Name}})
		m.report("%s is master now, in epoch %d, and no event caused that", m.replicas[i].Name, epoch)
	}
	m.master, m.epoch = m.replicas[i], epoch
}

// allowChanges allows for some changes of master, until a time.
func (m *masterWatch) allowChanges(changes int, until time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.allowances = append(m.allowances, slices.Repeat([]time.Time{until}, changes)...)
	slices.SortFunc(m.allowances, time.Time.Compare)
}

// latest returns the most recent winner of an election.
func (m *masterWatch) latest() *cell.Server {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.master
}

// changesSince returns the changes seen since start, with their times counted from begin.
func (m *masterWatch) changesSince(start, begin time.Time) (changes []figures.MasterChange, unprovoked int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	changes = []figures.MasterChange{}
	for _, c := range m.changes {
		if c.seen.Before(start) {
			continue
		}
		c.AtS = c.seen.Sub(begin).Round(time.Millisecond).Seconds()
		changes = append(changes, c.MasterChange)
		if !c.Provoked {
			unprovoked++
		}
	}
	return changes, unprovoked
}

// await waits for the first master.
func (m *masterWatch) await(ctx context.Context) error {
	for giveUp := time.Now().Add(startTimeout); m.latest() == nil; {
		if time.Now().After(giveUp) || !sleepUntil(ctx, time.Now().Add(pollInterval/4)) {
			return errors.New("no replica named a master: see that both programs are of one build, or run again with --keep and read the logs")
		}
	}
	return nil
}
