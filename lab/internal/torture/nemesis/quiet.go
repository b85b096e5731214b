package nemesis

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/cell"
)

// Each storm is followed by a quiet period for the servers, in which the cell must
// recover by itself. Otherwise the next restart could hide that it was stuck.
// And a master expires no session for a while after a failover, so without
// quiet periods none would ever expire.
const (
	storm       = 20 * time.Second
	quietLength = 6 * time.Second
)

// RecoverWithin is far more than a cell needs. It only tells stuck from slow.
const RecoverWithin = time.Minute

func (s *scheduler) runQuietPeriods() (err error) {
	suspensions := 0
	for n := 0; err == nil && sleep(s.injector.ctx, storm); n++ {
		s.stormy.Lock()
		if s.Recover(s.injector.ctx) && n%3 == 1 {
			err = s.injector.inject(fault{kind: "pause_clients_through_blackout", silences: true, do: (*injector).pauseThroughBlackout})
		} else if sleep(s.injector.ctx, quietLength) {
			err = s.injector.inject(s.draw(strayScenarios))
		}
		if err == nil && n%2 == 0 && s.Recover(s.injector.ctx) {
			err = s.injector.inject(fault{kind: "restart_bare_majority", silences: true, do: (*injector).restartBareMajority})
		}
		if err == nil && suspensions <= n/4 && s.Zones != nil && s.Recover(s.injector.ctx) {
			err = s.injector.inject(fault{kind: "reboot_after_suspension", silences: true, do: (*injector).rebootAfterSuspension})
			if s.injector.note.End != 0 { // or some disk was in use, and it is tried again after the next storm
				suspensions++
			}
		}
		if err == nil && s.Recover(s.injector.ctx) {
			err = s.nextTrial()
		}
		s.stormy.Unlock()
	}
	return err
}

// Recover reports whether the cell, with no fault in force, gets well in time.
// If it does not, that is a violation.
func (n *Nemesis) Recover(ctx context.Context) bool {
	began := time.Now()
	var names []string
	for _, m := range n.Members() {
		names = append(names, n.nameOf(m))
	}
	err := AwaitHealth(ctx, Addresses(n.Members()), names)
	if err != nil && ctx.Err() == nil {
		n.violate("recovery", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.found.SlowestRecovery = max(n.found.SlowestRecovery, time.Since(began))
	return err == nil
}

// AwaitHealth waits for a master, and for every replica to be proven and to
// have applied all that had been when that came true. Members, unless nil, are
// the replicas that the cell should have.
func AwaitHealth(ctx context.Context, cell string, members []string) error {
	ctx, cancel := context.WithTimeout(ctx, RecoverWithin)
	defer cancel()
	var mark uint64
	var last bastion.Status
	for ok := true; ok; ok = sleep(ctx, pollPace) {
		status, err := bastion.FetchStatus(ctx, cell)
		if err != nil {
			break
		}
		if last = status; !healthy(status, members) {
			continue
		}
		if mark == 0 {
			for _, r := range status.Replicas {
				mark = max(mark, r.Applied)
			}
		}
		if !slices.ContainsFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return r.Applied < mark }) {
			return nil
		}
	}
	return fmt.Errorf("the cell was not well after %v without faults; it last said %+v", RecoverWithin, last)
}

func healthy(status bastion.Status, members []string) bool {
	for _, r := range status.Replicas {
		if !proven(r) || members != nil && !slices.Contains(members, r.Name) {
			return false
		}
	}
	return status.Master != "" && len(status.Replicas) >= len(members)
}

// proven reports whether a replica says that it may vote.
func proven(r bastion.ReplicaStatus) bool {
	return r.State == "master" || r.State == "follower" || r.State == "candidate"
}

// Addresses joins the servers' addresses, as clients take them.
func Addresses(servers []*cell.Server) string {
	var addrs []string
	for _, s := range servers {
		addrs = append(addrs, s.Addr.String())
	}
	return strings.Join(addrs, ",")
}
