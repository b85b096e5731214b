package admin

// A restored cell grants the same locks as the cell that it replaces, so the two must never serve at once (P2).
// Only the operator can know that the old one has stopped for good. But if it still answers, it has not.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// livingTimeout is how long the backup's members have to answer. It allows for one lost SYN.
const livingTimeout = 3 * time.Second

// A Restoration says how a backup is to become a new cell.
type Restoration struct {
	Incarnation uint64
	// AsCopy makes a cell that does not replace the backup's. That may go on serving, and its id does not lead to the copy.
	// It is off because two cells would then grant the same locks. Turn it on for a rehearsal. See journal/numbers.md.
	AsCopy bool
	// Credentials, which may be nil, are for asking whether the backup's members still run.
	Credentials *trust.Credentials
}

// checkStopped fails if the backup's cell, or a restoration of it other than newCell, may be running at one of its members' addresses.
func checkStopped(backup Summary, newCell replica.Config, creds *trust.Credentials) error {
	var at pb.PeerPosition
	if at.UnmarshalVT([]byte(backup.position)) != nil {
		at.Reset() // it is from before there were cell versions
	}
	members := at.Membership.GetMembers()
	failures := make([]error, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			if sign := signOfLife(m.Addr, backup, newCell, creds); sign != "" {
				failures[i] = fmt.Errorf("at %s, where the backup's member %s was, %s. Stop the old cell for good first, "+
					"or each lock could have a holder in both cells. For a rehearsal that no real caller will use, give --as-copy", m.Addr, m.Name, sign)
			}
		})
	}
	asking.Wait()
	return cmp.Or(failures...)
}

// signOfLife says why the old cell may be running at addr, or returns "".
func signOfLife(addr string, backup Summary, newCell replica.Config, creds *trust.Credentials) string {
	ctx, cancel := context.WithTimeout(context.Background(), livingTimeout)
	defer cancel()
	accepted := false
	dial := creds.ServerDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := wire.DialerFrom(nil)(ctx, addr)
		accepted = accepted || err == nil
		return nc, err
	})
	nc, welcome, err := wire.Dial(ctx, dial, addr, &pb.Hello{})
	if err == nil {
		_ = nc.Close() // nothing more is wanted of it
	}
	timeout, _ := errors.AsType[net.Error](err)
	switch {
	case isFellowFounder(addr, welcome, newCell):
	case welcome.GetCell() != "":
		if backup.isRelatedTo(welcome) { // mutant:R1-related
			return fmt.Sprintf("cell %q is still running", welcome.Cell)
		}
	case errors.Is(err, bastion.ErrPermission) || welcome.GetError() != nil:
		return fmt.Sprintf("a server will not say which cell it is of (%v)", err)
	case accepted && (ctx.Err() != nil || timeout != nil && timeout.Timeout()):
		return "something takes connections and does not answer, as a replica that is paused or starting would"
	}
	return ""
}

// isFellowFounder reports whether the server at addr is of the cell that is being founded. Its name is not enough, since an earlier
// restore may have had that too. The backup may spell its address otherwise than the new members do, so its own list counts as well.
func isFellowFounder(addr string, server *pb.Welcome, newCell replica.Config) bool {
	isMember := func(addr string) bool {
		return slices.ContainsFunc(newCell.Members, func(m replica.Member) bool { return m.Addr == addr })
	}
	isItsAddress := func(m *pb.Address) bool { return m.Name == server.Replica && isMember(m.Addr) }
	return server.GetCell() == newCell.Cell && (isMember(addr) || slices.ContainsFunc(server.GetReplicas(), isItsAddress))
}

// isRelatedTo reports whether a server is of the backup's cell, or of one that has the same past.
func (s Summary) isRelatedTo(server *pb.Welcome) bool {
	lineage := s.Lineage()
	if len(lineage) == 0 || server.CellId == 0 {
		return server.Cell == s.Cell
	}
	return slices.ContainsFunc(lineage, func(id uint64) bool { return id == server.CellId || slices.Contains(server.Ancestors, id) })
}
