package nemesis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/version"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	pollPace     = 100 * time.Millisecond
	pollTimeout  = time.Second
	restartPause = 2 * time.Second
)

// A statusSample is the last status that one replica gave.
type statusSample struct {
	asked history.Time
	bastion.Status
}

// Watch follows the replicas' states, and does as a service manager would for
// a server that exits, until ctx ends.
func (n *Nemesis) Watch(ctx context.Context) {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	for _, r := range n.Cell.Replicas {
		helpers.Go(func() {
			for sleep(ctx, pollPace) {
				n.poll(ctx, r)
			}
		})
	}
	helpers.Go(func() {
		for sleep(ctx, pollPace) {
			n.vouchForEmptyDisks()
		}
	})
	for {
		select {
		case exit := <-n.Cell.Failed():
			helpers.Go(func() { n.restartExited(ctx, exit) })
		case <-ctx.Done():
			return
		}
	}
}

// statusAt reports false if the server does not answer, or belongs to another cell or none.
func (n *Nemesis) statusAt(ctx context.Context, s *cell.Server) (bastion.Status, bool) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := bastion.FetchStatus(ctx, s.Addr.String())
	return status, err == nil && status.CellID == n.CellID
}

func (n *Nemesis) poll(ctx context.Context, r *cell.Server) {
	asked := history.Now()
	status, ok := n.statusAt(ctx, r)
	if !ok {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.statuses[r] = statusSample{asked, status}
	if disk := n.bad[r]; disk != nil && disk.isRepaired(n.statuses[r], n.names[r]) {
		delete(n.bad, r)
	}
}

// of returns the zero value for a replica that the status does not have.
func (s statusSample) of(name string) bastion.ReplicaStatus {
	if i := slices.IndexFunc(s.Replicas, func(r bastion.ReplicaStatus) bool { return r.Name == name }); i >= 0 {
		return s.Replicas[i]
	}
	return bastion.ReplicaStatus{}
}

func (n *Nemesis) provenSince(r *cell.Server, since history.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.statuses[r].asked > since && proven(n.statuses[r].of(n.names[r]))
}

// nameOf returns the name of the member on a machine.
func (n *Nemesis) nameOf(r *cell.Server) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.names[r]
}

// Members returns the replicas that should now be in the cell.
func (n *Nemesis) Members() []*cell.Server {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.members)
}

// masterFirst returns the members in random order, but the latest master first.
func (s *injector) masterFirst() []*cell.Server {
	members := shuffled(s.rng, s.Members())
	s.mu.Lock()
	defer s.mu.Unlock()
	var latest bastion.Status
	for _, seen := range s.statuses {
		if seen.Epoch > latest.Epoch {
			latest = seen.Status
		}
	}
	if i := slices.IndexFunc(members, func(r *cell.Server) bool { return s.names[r] == latest.Master }); i >= 0 {
		members[0], members[i] = members[i], members[0]
	}
	return members
}

// someMembers returns the members in random order, the master first more often than not.
func (s *injector) someMembers() []*cell.Server {
	members := s.masterFirst()
	if s.rng.IntN(2) == 0 {
		return members
	}
	return shuffled(s.rng, members)
}

// restartExited starts a server again that has exited by itself.
func (n *Nemesis) restartExited(ctx context.Context, exit error) {
	name, _, _ := strings.Cut(exit.Error(), " ")
	servers := n.Cell.Servers()
	server := servers[slices.IndexFunc(servers, func(s *cell.Server) bool { return s.Name == name })]
	n.explainExit(server, exit)
	if server.Kill(); !sleep(ctx, restartPause) {
		return
	}
	if err := server.Restart(); err != nil {
		n.violate("exit", err)
	}
}

// explainExit lets a replica fail only if we damaged its disk, and it says so. Damage
// that shows only as a state unlike the others' has got past the checksums.
func (n *Nemesis) explainExit(s *cell.Server, failure error) {
	log := strings.TrimSpace(s.Log())
	lastWords := log[strings.LastIndexByte(log, '\n')+1:]
	n.mu.Lock()
	excused := n.damaged[s] && strings.Contains(lastWords, "damaged") && !fatal(lastWords)
	if excused && s != n.copyHost { // a copy is counted against its original
		since := history.Now()
		if disk := n.bad[s]; disk != nil {
			since = max(since, disk.since)
		}
		n.bad[s] = &badDisk{since: since}
	}
	n.mu.Unlock()
	if !excused {
		n.violate("exit", errors.Join(failure, errors.New(lastWords)))
	}
}

// fatal reports whether a line of a server's log shows what no fault excuses.
func fatal(line string) bool {
	return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.HasPrefix(line, "WARNING: DATA RACE") ||
		strings.Contains(line, node.ErrDiverged.Error()) || strings.Contains(line, node.ErrDisputed.Error()) ||
		strings.Contains(line, version.ErrUnsupported.Error())
}

// panics finds crashes and differing states in the logs, even one that a kill overtook.
func panics(servers []*cell.Server) (found []record.Violation) {
	for _, s := range servers {
		for line := range strings.Lines(s.Log()) {
			if fatal(line) {
				found = append(found, record.Violation{Promise: "exit", What: fmt.Sprintf("%s's log says %q", s.Name, strings.TrimSpace(line))})
			}
		}
	}
	return found
}
