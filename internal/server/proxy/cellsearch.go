package proxy

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/dialer"
	"github.com/tallowmere/bastion/internal/pb"
)

var (
	errNoMaster = errors.New("no server that answers is in touch with a master")
	errNoCell   = errors.New("the servers that answer have yet to join a cell")
)

// A cellSearch is a new proxy's survey of the addresses that it was given.
type cellSearch struct {
	*dial.Census
	identity address.Identity
	local    net.Addr         // our end of the latest connection that a server let in
	unjoined *pb.Welcome      // the latest answer from a replica that has joined no cell
	failures map[string]error // by address, why its latest greeting failed
}

// A finding is what a search knows so far.
type finding struct {
	// welcome has the name and members that the proxy is to give out. It is nil while they could be another cell's (P13).
	welcome *pb.Welcome
	mayJoin bool
	lookout *dial.Lookout // if it may
	why     error         // it may not
	local   net.Addr      // nil until a server has let us in
}

// searchForCell reports its finding after every step, until the proxy may join or the context ends.
// The transport needs only its Dial and LookUp.
func searchForCell(ctx context.Context, cell address.Cell, certified bool, t dialer.Transport, report func(finding)) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s := &cellSearch{identity: cell.Identity, failures: map[string]error{}}
	t.Hello = func() *pb.Hello { return &pb.Hello{} }
	t.Observe = func(core *dial.Dialer, g dialer.Greeting) {
		s.Census = core.Census()
		s.take(g)
		f := s.finding()
		report(f)
		if f.mayJoin {
			stop()
		}
	}
	d, err := dialer.New(dial.Caller{Cell: cell.String(), Need: dial.ForCensus, Certified: certified}, t)
	if err != nil {
		panic("proxy: an address that was read cannot be read again: " + err.Error())
	}
	d.Start(ctx)
	_, _ = d.Connect(func(error) {}) // it uses no connection, and each finding says why it waits
	_ = d.Stop()
}

func (s *cellSearch) take(g dialer.Greeting) {
	if g.Err != nil {
		s.failures[g.Addr] = g.Err
		return
	}
	delete(s.failures, g.Addr)
	s.local = cmp.Or(g.Local, s.local)
	if g.Welcome.GetReplica() != "" && g.Welcome.CellId == 0 && s.identity.Matches(g.Welcome) {
		s.unjoined = g.Welcome
	}
}

func (s *cellSearch) finding() finding {
	if w := s.Meant(dial.ToUse); w != nil && !w.NoMaster && s.local != nil { // mutant:identity-finding
		return finding{welcome: w, mayJoin: true, lookout: s.Lookout(w, rand.Uint64()), local: s.local}
	}
	f := finding{welcome: s.Meant(dial.ToRepair), why: s.Doubt(dial.ToUse), local: s.local}
	switch {
	case f.why != nil:
	case f.welcome.GetNoMaster():
		f.why = errNoMaster
	case f.welcome == nil && s.unjoined != nil && s.HasTriedAll():
		f.welcome = s.unjoined
		f.why = errNoCell
	case len(s.failures) > 0:
		f.why = s.failures[slices.Min(slices.Collect(maps.Keys(s.failures)))] // always the same one, so that the log is quiet
	}
	return f
}
