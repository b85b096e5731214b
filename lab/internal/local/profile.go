package local

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// ProfileTime is how long a CPU profile lasts, from the end of the warm-up.
const ProfileTime = 10 * time.Second

// profileServers saves the CPU profiles of the master, a follower and a proxy.
func (r *run) profileServers(ctx context.Context) error {
	master, follower := r.masters.latest(), r.cell.Replicas[0]
	if follower == master {
		follower = r.cell.Replicas[1]
	}
	roles := []string{"master", "follower", "proxy"}
	servers := []*cell.Server{master, follower}
	if !r.Packed {
		servers = append(servers, r.cell.Proxies...)
	}
	seconds := math.Ceil(min(ProfileTime, r.w.Duration.Duration).Seconds())
	return atOnce(min(len(roles), len(servers)), func(i int) error {
		profile, err := system.FetchProfile(ctx, servers[i].Node, fmt.Sprint("profile?seconds=", seconds))
		if err != nil {
			return err
		}
		return os.WriteFile(r.profileFile(roles[i]), profile, 0o666)
	})
}

func (r *run) profileFile(process string) string { return filepath.Join(r.Profiles, process+".pprof") }

// measureMaster returns the part of the profiles' time for which each of the master's main goroutines is busy.
func (r *run) measureMaster(ctx context.Context) (map[string]float64, error) {
	master, began := r.masters.latest().Node, time.Now()
	before, err := system.BusySeconds(ctx, master)
	if err != nil {
		return nil, err
	}
	sleepUntil(ctx, began.Add(min(ProfileTime, r.w.Duration.Duration)))
	busy, err := system.BusySeconds(ctx, master)
	for part := range busy {
		if busy[part] < before[part] {
			return nil, fmt.Errorf("%s has restarted", master.Name)
		}
		busy[part] = (busy[part] - before[part]) / time.Since(began).Seconds()
	}
	return busy, err
}
