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
	"github.com/tallowmere/bastion/internal/node"
	"github.com/tallowmere/bastion/internal/version"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	pollPace    = 100 * time.Millisecond
	pollTimeout = time.Second
	revivePause = 2 * time.Second
)

// A sighting is the last status that one replica gave.
type sighting struct {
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
	for {
		select {
		case exit := <-n.Cell.Failed():
			helpers.Go(func() { n.revive(ctx, exit) })
		case <-ctx.Done():
			return
		}
	}
}

func (n *Nemesis) poll(ctx context.Context, r *cell.Server) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	asked := history.Now()
	if status, err := bastion.FetchStatus(ctx, r.Addr.String()); err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.sightings[r] = sighting{asked, status}
		if since, bad := n.bad[r]; bad && n.sightings[r].shows(r, since) {
			delete(n.bad, r)
		}
	}
}

// shows reports whether r was seen to be proven after a time.
func (s sighting) shows(r *cell.Server, since history.Time) bool {
	return s.asked > since && slices.ContainsFunc(s.Replicas, func(rs bastion.ReplicaStatus) bool { return rs.Name == r.Name && proven(rs) })
}

func (n *Nemesis) provenSince(r *cell.Server, since history.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.sightings[r].shows(r, since)
}

// Members returns the replicas that should now be in the cell.
func (n *Nemesis) Members() []*cell.Server {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.members)
}

// masterFirst returns the members in random order, but the latest master first.
func (s *striker) masterFirst() []*cell.Server {
	members := shuffled(s.rng, s.Members())
	s.mu.Lock()
	defer s.mu.Unlock()
	var latest bastion.Status
	for _, seen := range s.sightings {
		if seen.Epoch > latest.Epoch {
			latest = seen.Status
		}
	}
	if i := slices.IndexFunc(members, func(r *cell.Server) bool { return r.Name == latest.Master }); i >= 0 {
		members[0], members[i] = members[i], members[0]
	}
	return members
}

// someMembers returns the members in random order, the master first more often than not.
func (s *striker) someMembers() []*cell.Server {
	members := s.masterFirst()
	if s.rng.IntN(2) == 0 {
		return members
	}
	return shuffled(s.rng, members)
}

// revive starts a server again that has exited by itself.
func (n *Nemesis) revive(ctx context.Context, exit error) {
	name, _, _ := strings.Cut(exit.Error(), " ")
	servers := n.Cell.Servers()
	server := servers[slices.IndexFunc(servers, func(s *cell.Server) bool { return s.Name == name })]
	n.excuse(server, exit)
	if server.Kill(); !sleep(ctx, revivePause) {
		return
	}
	if err := server.Restart(); err != nil {
		n.violate("exit", err)
	}
}

// excuse lets a replica fail only if we damaged its disk, and it says so. Damage
// that shows only as a state unlike the others' has got past the checksums.
func (n *Nemesis) excuse(s *cell.Server, failure error) {
	log := strings.TrimSpace(s.Log())
	lastWords := log[strings.LastIndexByte(log, '\n')+1:]
	n.mu.Lock()
	excused := n.damaged[s] && strings.Contains(lastWords, "damaged") && !fatal(lastWords)
	if excused {
		n.bad[s] = max(n.bad[s], history.Now())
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
func (n *Nemesis) panics() (found []record.Violation) {
	for _, s := range n.Cell.Servers() {
		for line := range strings.Lines(s.Log()) {
			if fatal(line) {
				found = append(found, record.Violation{Promise: "exit", What: fmt.Sprintf("%s's log says %q", s.Name, strings.TrimSpace(line))})
			}
		}
	}
	return found
}
