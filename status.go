package bastion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// Status is a cell's health, as one proxy or replica sees it.
type Status struct {
	Cell      string
	CellID    string // tells apart cells of one name; empty if the server that was asked has yet to join one
	AddressID string // the id to give in addresses: unlike a restored cell's CellID, it outlasts the restore of an older backup
	Master    string // empty if there is none, or if that server cannot tell which cell is its own
	Epoch     uint64 // rises with each new master
	Sessions  uint64
	Spare     int // how many more replicas can fail before the cell stops; one that is unproven has failed
	Version   int // the cell's, which rises after an upgrade; 0 if no replica knows it yet
	Replicas  []ReplicaStatus
	Proxies   []ProxyStatus // those that stand alone, by address
	// MissingProxies have joined the cell and are not heard, but were neither stopped on purpose nor retired. Their state is unreachable.
	MissingProxies []ProxyStatus
	Zones          []ZoneStatus // those that any replica or proxy names, by name
	// Refusals tells of replicas that are not who they claim to be, such as one
	// that was removed, and what to do about each.
	Refusals []string
	// Succession says when and why the master took over from another. It is empty for a cell's first.
	Succession string
	Tolerance  *Tolerance // nil unless a master has given it
	Headroom   *Headroom  // nil unless a master has given it; release 0.7 neither gives it nor passes it on
}

// A Tolerance is what a cell's voters can take, as it was founded.
type Tolerance struct {
	BadDisks     int // how many may be old, empty or copied at once
	SilentVoters int // how many may be missing after a power cut, with no need for an operator
}

// ProxyStatus is one proxy's part of a Status. It may be a second old, and a
// proxy that is dead or hung is left out.
type ProxyStatus struct {
	Addr    string
	State   string // ready, busy, full, hidden, adrift (it has no master) or draining
	Clients int
	Via     string // the follower through which it reaches the master, if it cannot do so directly
	Zone    string // empty if it names none
	Run     uint64 // as in ReplicaStatus
}

// ReplicaStatus is one replica's part of a Status.
type ReplicaStatus struct {
	Name, Addr string
	State      string // master, follower, candidate, behind, unproven, refused, halted, full, unreachable or unverified
	Applied    uint64 // the index of the last log entry that it has applied
	Detail     string // what it is waiting for, or why it has halted
	Zone       string // empty if it names none; if it is unreachable, the last that the cell heard
	Run        uint64 // differs after each restart; zero if it is unreachable, or if it or the server that was asked is too old to say

	// What it runs, and the cell versions which that supports. They are zero if it is unreachable or unverified.
	Release                      string
	OldestVersion, NewestVersion int
}

// statusTimeout is well above the time that a proxy gives replicas to report.
const statusTimeout = 2 * time.Second

// FetchStatus asks the cell how it is. It needs neither a session nor a master.
func FetchStatus(ctx context.Context, cell string, opts ...Option) (Status, error) {
	k, err := newStatusConnector(cell, newOptions(opts), wire.ErrandOf(ctx))
	if err != nil {
		return Status{}, err
	}
	dialing, stop := context.WithCancel(ctx)
	k.Start(dialing)
	var refusal error
	status, last := askInTurn(ctx, k, func(err error) {
		refusal = err
		stop()
	})
	stop()
	why := k.Stop()
	switch {
	case last == nil:
		return status, nil
	case refusal != nil:
		return Status{}, refusal
	}
	return Status{}, fmt.Errorf("%w (last attempt: %v)", unavailable(ctx), cmp.Or(why, last)) //nolint:errorlint // only the first gives the kind
}

func newStatusConnector(cell string, o options, errand wire.Errand) (connector, error) {
	if errand.LookUp != nil {
		o.lookUp = errand.LookUp
	}
	o.certified = o.certified || errand.Certified
	caller := dial.Caller{Cell: cell, CellID: errand.CellID, Need: dial.ForStatus}
	if !errand.NeedsMaster {
		caller.Purpose = dial.ToRepair
	}
	if errand.OnlyID {
		caller.Need = dial.ForID
	}
	return newConnector(caller, o)
}

// askInTurn asks one server after another, for as long as the connector finds any.
func askInTurn(ctx context.Context, k connector, refused func(error)) (status Status, last error) {
	for {
		conn, err := k.Connect(refused)
		if err != nil {
			return Status{}, cmp.Or(last, err)
		}
		if connected := wire.ErrandOf(ctx).Connected; connected != nil {
			connected(conn.Addr, conn.Welcome)
		}
		if status, err = fetchStatus(ctx, conn.Conn, conn.Welcome); err == nil {
			return status, nil
		}
		if ctx.Err() == nil {
			last = err
		}
	}
}

func fetchStatus(ctx context.Context, conn *wire.Conn, welcome *pb.Welcome) (Status, error) {
	defer conn.Close()
	if id := welcome.CellId; id != 0 && wire.ErrandOf(ctx).OnlyID {
		return Status{CellID: pb.CellID(id)}, nil
	}
	defer context.AfterFunc(ctx, conn.Hangup)()
	conn.Send(&pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Status: true}}}, false)
	deadline := time.Now().Add(statusTimeout)
	var f pb.ServerFrame
	for len(f.Replies) == 0 { // news of the members may come first
		f.Reset()
		if err := conn.ReceiveWithin(time.Until(deadline), &f); err != nil {
			return Status{}, err
		}
	}
	if len(f.Replies) != 1 || len(f.Replies[0].Status.GetReplicas()) == 0 {
		return Status{}, errors.New("the proxy has yet to reach a replica")
	}
	s := f.Replies[0].Status
	status := Status{Cell: welcome.Cell, Master: s.Master, Epoch: s.Epoch, Sessions: s.Sessions, Spare: int(s.Spare), Version: int(s.Version), Refusals: s.Refusals}
	status.Succession = s.Succession
	status.Headroom = headroomOf(s.Headroom)
	if t := s.Tolerance; t != nil {
		status.Tolerance = &Tolerance{BadDisks: int(t.BadDisks), SilentVoters: int(t.SilentVoters)}
	}
	if id := welcome.CellId; id != 0 {
		status.CellID = pb.CellID(id)
		status.AddressID = pb.CellID(address.LastingID(welcome))
	}
	for _, r := range s.Replicas {
		status.Replicas = append(status.Replicas, ReplicaStatus{
			Name: r.Name, Addr: r.Addr, State: r.State, Applied: r.Applied, Detail: r.Detail, Zone: r.Zone, Run: r.Run, Release: r.Program.GetRelease(),
			OldestVersion: int(r.Program.GetOldestVersion()), NewestVersion: int(r.Program.GetNewestVersion()),
		})
	}
	for _, p := range s.Proxies {
		status.Proxies = append(status.Proxies, ProxyStatus{p.Addr, p.State, int(p.Clients), p.Via, p.Zone, p.Run})
	}
	for _, p := range s.MissingProxies {
		status.MissingProxies = append(status.MissingProxies, ProxyStatus{Addr: p.Addr, State: p.State, Zone: p.Zone})
	}
	status.Zones = zonesOf(s)
	return status, nil
}
