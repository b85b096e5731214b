package replica

// This release runs no cell below version.Floor (V3). Its first leader would raise the version at once, and halt
// any earlier program among the members. So until a replica knows that its cell has reached the floor, it works
// only with others of its own release, and does not even start beside an earlier one.
//
// Its own label may not know: the disk may be empty, or old. But a version is never lowered, so any member's word will do.

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// surveyTimeout is how long the members have to report. One that is later is still refused, but does not stop the start.
const surveyTimeout = time.Second

// checkFloor refuses to start, before the directory has been changed, if its data cannot safely be raised to the floor.
func (r *Replica) checkFloor() error {
	if r.disk.dir.Version() >= version.Floor {
		r.hasReachedFloor.Store(true)
		return nil
	}
	const advice = "let the release that wrote it settle that, or move it away, so that this replica catches up from the others"
	switch doubt, err := r.disk.dir.RecordedDoubt(); {
	case err != nil:
		return fmt.Errorf("%s has not been changed, since its state may be in doubt: %w; %s", r.cfg.Dir, err, advice)
	case doubt != "": // mutant:V4-checkFloor
		return fmt.Errorf("%s has not been changed, since its state is in doubt: %s; %s", r.cfg.Dir, doubt, advice)
	}
	if earlier := r.surveyMembers(context.Background()); earlier != nil { // mutant:V3-checkFloor
		return fmt.Errorf("%s has not been changed: %s runs an earlier release, at cell version %d, and this one needs %d; %s",
			r.cfg.Dir, earlier.Name, earlier.Version, version.Floor, version.BelowFloorAdvice)
	}
	return nil
}

// awaitFloor returns once the cell is known to have reached the floor, or the replica stops.
func (r *Replica) awaitFloor() {
	for !r.hasReachedFloor.Load() && clock.Sleep(r.ctx, pb.Heartbeat) {
		if r.disk.dir.Version() >= version.Floor {
			r.hasReachedFloor.Store(true)
		} else {
			r.surveyMembers(r.ctx)
		}
	}
}

func (r *Replica) oldestPeerProtocol() uint32 {
	if r.hasReachedFloor.Load() {
		return version.PeerProtocol.Oldest
	}
	return version.FloorPeerProtocol
}

// surveyMembers sets hasReachedFloor if another member has. If none has, it
// returns the status of one that runs an earlier release on older data, or nil.
func (r *Replica) surveyMembers(ctx context.Context) (earlier *pb.ReplicaStatus) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	statuses := make(chan *pb.ReplicaStatus)
	others := 0
	for _, m := range r.cfg.Members {
		if m.Name != r.cfg.Name {
			others++
			go func() { statuses <- r.statusOf(ctx, m) }()
		}
	}
	for range others {
		switch s := <-statuses; {
		case s.GetVersion() >= version.Floor:
			r.hasReachedFloor.Store(true)
			cancel()
		case s.IsBelowFloor() && s.GetProgram().GetNewestVersion() <= version.Floor:
			earlier = s
		}
	}
	if r.hasReachedFloor.Load() {
		return nil
	}
	return earlier
}

// statusOf returns what a member first reports to a proxy, or nil if it reports nothing. Every release's report has its versions.
func (r *Replica) statusOf(ctx context.Context, m Member) *pb.ReplicaStatus {
	hello := &pb.Hello{Role: pb.Hello_PROXY, Cell: r.cfg.Cell, CellId: r.cell.Load(), OldestVersion: 1, Version: version.ProxyProtocol.Newest}
	nc, _, err := wire.Dial(ctx, r.cfg.Credentials.ServerDialer(wire.DialerFrom(r.listener.Addr())), m.Addr, hello)
	if err != nil {
		return nil
	}
	conn := wire.NewConn(nc, wire.ServerLimits)
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Hangup)()
	for {
		down := &pb.Downlink{}
		if conn.Receive(down) != nil || down.Report != nil {
			return down.Report.GetStatus()
		}
	}
}
