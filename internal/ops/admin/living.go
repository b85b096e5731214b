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
	// Replace makes a cell that takes the place of the backup's: the old id leads to it, and it halts the old cell where they meet.
	// Otherwise it is a copy, as for a rehearsal, and leaves that cell alone. See journal/replace-or-copy.md.
	Replace bool
	// OverCap allows a disk on which the cell would start too far over its cap to make files or locks.
	OverCap bool
	// Credentials, which may be nil, are for asking whether the backup's members still run.
	Credentials *trust.Credentials
	// CellAddrs, which may be empty, is where callers find the cell. Its members may all have moved since the backup.
	CellAddrs []string
}

// members returns those of the backup's cell, or none if it is from before there were cell versions.
func (s Summary) members() []*pb.PeerMember {
	var at pb.PeerPosition
	if at.UnmarshalVT([]byte(s.position)) != nil {
		return nil
	}
	return at.Membership.GetMembers()
}

func hasMemberAt(cell replica.Config, addr string) bool {
	return slices.ContainsFunc(cell.Members, func(m replica.Member) bool { return m.Addr == addr })
}

// checkStopped fails if the backup's cell, or a restoration of it other than newCell, may be running
// at one of its members' addresses, or has a master at one of how.CellAddrs.
func checkStopped(backup Summary, newCell replica.Config, how Restoration) error {
	const advice = "Stop the old cell for good first, or each lock could have a holder in both cells. " +
		"For a rehearsal that no real caller will use, give --as-copy in place of --replace"
	members := backup.members()
	failures := make([]error, len(members)+len(how.CellAddrs))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			if sign := signOfLife(m.Addr, backup, newCell, how.Credentials); sign != "" {
				failures[i] = fmt.Errorf("at %s, where the backup's member %s was, %s. %s", m.Addr, m.Name, sign, advice)
			}
		})
	}
	for i, addr := range how.CellAddrs {
		asking.Go(func() {
			if name := servingAt(addr, backup, how.Credentials); name != "" && name != newCell.Cell {
				failures[len(members)+i] = fmt.Errorf("at %s, cell %q is still running. %s", addr, name, advice)
			}
		})
	}
	asking.Wait()
	return cmp.Or(failures...)
}

// servingAt returns the name of the cell at addr if it has the backup's past, and a master.
// Less will not do, since a proxy answers for its cell long after that has stopped.
func servingAt(addr string, backup Summary, creds *trust.Credentials) string {
	ctx, cancel := context.WithTimeout(context.Background(), livingTimeout)
	defer cancel()
	nc, welcome, err := wire.Dial(ctx, creds.ServerDialer(wire.DialerFrom(nil)), addr, &pb.Hello{})
	if err == nil {
		_ = nc.Close() // nothing more is wanted of it
	}
	if welcome == nil || welcome.NoMaster || !backup.isRelatedTo(welcome) {
		return ""
	}
	return welcome.Cell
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
	isItsAddress := func(m *pb.Address) bool { return m.Name == server.Replica && hasMemberAt(newCell, m.Addr) }
	return server.GetCell() == newCell.Cell && (hasMemberAt(newCell, addr) || slices.ContainsFunc(server.GetReplicas(), isItsAddress))
}

// isRelatedTo reports whether a server is of the backup's cell, or of one that has the same past.
func (s Summary) isRelatedTo(server *pb.Welcome) bool {
	lineage := s.Lineage()
	if len(lineage) == 0 || server.CellId == 0 {
		return server.Cell == s.Cell
	}
	return slices.ContainsFunc(lineage, func(id uint64) bool { return id == server.CellId || slices.Contains(server.Ancestors, id) })
}
