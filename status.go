package bastion

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// Status is a cell's health, as one proxy or replica sees it.
type Status struct {
	Cell     string
	CellID   string // tells apart cells of one name; empty if the server that was asked has yet to join one
	Master   string // empty if there is none, or if that server cannot tell which cell is its own
	Epoch    uint64 // rises with each new master
	Sessions uint64
	Spare    int // how many more replicas can fail before the cell stops; one that is unproven has failed
	Version  int // the cell's, which an operator raises after an upgrade; 0 if no replica knows it yet
	Replicas []ReplicaStatus
	Proxies  []ProxyStatus // those that stand alone, by address
	Zones    []ZoneStatus  // those that any replica or proxy names, by name
	// Refusals tells of replicas that are not who they claim to be, such as one
	// that was removed, and what to do about each.
	Refusals []string
	// Succession says when and why the master took over from another. It is empty for a cell's first.
	Succession string
}

// ProxyStatus is one proxy's part of a Status. It may be a second old, and a
// proxy that is dead or hung is left out.
type ProxyStatus struct {
	Addr    string
	State   string // ready, full, hidden, adrift (it has no master) or draining
	Clients int
	Via     string // the follower through which it reaches the master, if it cannot do so directly
	Zone    string // empty if it names none
}

// ReplicaStatus is one replica's part of a Status.
type ReplicaStatus struct {
	Name, Addr string
	State      string // master, follower, candidate, behind, unproven, refused, halted, full, unreachable or unverified
	Applied    uint64 // the index of the last log entry that it has applied
	Detail     string // what it is waiting for, or why it has halted
	Zone       string // empty if it names none, or is unreachable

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
	var last error
	for {
		status, err := fetchStatus(ctx, k)
		switch {
		case err == nil && status.CellID == "":
			return preferJoined(ctx, k, status), nil
		case err == nil:
			return status, nil
		case k.finalRefusal() != nil:
			return Status{}, k.finalRefusal()
		case ctx.Err() == nil || last == nil:
			last = err
		}
		if ctx.Err() != nil {
			return Status{}, fmt.Errorf("%w (last attempt: %v)", unavailable(ctx), k.explain(last)) //nolint:errorlint // only the first gives the kind
		}
	}
}

func newStatusConnector(cell string, o options, errand wire.Errand) (*connector, error) {
	if errand.LookUp != nil {
		o.lookUp = errand.LookUp
	}
	o.certified = o.certified || errand.Certified
	k, err := newConnector(cell, o)
	if err != nil {
		return nil, err
	}
	k.cellID = errand.CellID
	k.takesOld = true // an operator upgrades a cell with the new program
	if !errand.NeedsMaster {
		k.purpose = dial.ToRepair
	}
	if errand.OnlyID {
		raceGreetings(k)
	}
	return k, nil
}

// raceGreetings lets the first greeting win each race, and not the first connection, and allows it 2.25 s from the start.
// So neither hung servers nor slow ones are waited for in turn. It makes too many handshakes for clients, which are many.
func raceGreetings(k *connector) {
	dial := k.transport
	k.transport = func(ctx context.Context, addr string) (net.Conn, error) {
		return dial(wire.InTurn(context.WithValue(ctx, onConnectKey{}, nil)), addr)
	}
	k.connectTimeouts = 2
}

// preferJoined tries the rest of the round for a server that has joined a cell, since one that has not can say little.
func preferJoined(ctx context.Context, k *connector, unjoined Status) Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for len(k.round.untried) > 0 && ctx.Err() == nil {
		if status, err := fetchStatus(ctx, k); err == nil && status.CellID != "" {
			return status
		}
	}
	return unjoined
}

func fetchStatus(ctx context.Context, k *connector) (Status, error) {
	l, err := k.connect(ctx, 0)
	if err != nil {
		return Status{}, err
	}
	conn := l.conn
	defer conn.Close()
	if id := l.welcome.CellId; id != 0 && wire.ErrandOf(ctx).OnlyID {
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
	status := Status{Cell: l.welcome.Cell, Master: s.Master, Epoch: s.Epoch, Sessions: s.Sessions, Spare: int(s.Spare), Version: int(s.Version), Refusals: s.Refusals}
	status.Succession = s.Succession
	if id := l.welcome.CellId; id != 0 {
		status.CellID = pb.CellID(id)
	}
	for _, r := range s.Replicas {
		status.Replicas = append(status.Replicas, ReplicaStatus{
			Name: r.Name, Addr: r.Addr, State: r.State, Applied: r.Applied, Detail: r.Detail, Zone: r.Zone, Release: r.Program.GetRelease(),
			OldestVersion: int(r.Program.GetOldestVersion()), NewestVersion: int(r.Program.GetNewestVersion()),
		})
	}
	for _, p := range s.Proxies {
		status.Proxies = append(status.Proxies, ProxyStatus{p.Addr, p.State, int(p.Clients), p.Via, p.Zone})
	}
	status.Zones = zonesOf(s)
	return status, nil
}
