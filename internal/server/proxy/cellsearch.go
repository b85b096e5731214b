package proxy

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/survey"
)

// searchEvery is more often than a client's survey, since proxies are few and many clients wait for each.
const searchEvery = 200 * time.Millisecond

var (
	errNoMaster = errors.New("no server that answers is in touch with a master")
	errNoCell   = errors.New("the servers that answer have yet to join a cell")
)

// A cellSearch is a new proxy's survey of the addresses that it was given.
type cellSearch struct {
	*survey.Survey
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
	why     error    // it may not
	local   net.Addr // nil until a server has let us in
}

func newCellSearch(cfg dial.Config, dialer wire.Dialer, lookUp wire.LookUp) *cellSearch {
	return &cellSearch{
		Survey:   &survey.Survey{Census: dial.NewCensus(cfg), Dial: dialer, LookUp: lookUp, Every: searchEvery},
		identity: cfg.Cell.Identity,
		failures: map[string]error{},
	}
}

// run reports its finding after every greeting, until the proxy may join or the context ends.
func (s *cellSearch) run(ctx context.Context, report func(finding)) {
	s.Run(ctx, func(g survey.Greeting) bool {
		s.take(g)
		f := s.finding()
		report(f)
		return f.mayJoin
	})
}

func (s *cellSearch) take(g survey.Greeting) {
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
		return finding{welcome: w, mayJoin: true, local: s.local}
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
