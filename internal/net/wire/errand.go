package wire

import (
	"context"

	"github.com/tallowmere/bastion/internal/pb"
)

// An Errand is what one of our own commands asks of the client library beyond its public options. It travels in the
// context of bastion.Dial or bastion.FetchStatus.
type Errand struct {
	// CellID, unless it is zero, is the cell that an earlier step has found. Every hello names it (P13).
	CellID uint64
	// OnlyID makes FetchStatus return the cell's id and nothing else, as soon as it can.
	OnlyID bool
	// NeedsMaster makes FetchStatus choose a cell as Dial does, and never by the lists of one that has no master.
	NeedsMaster bool
	// Connected, unless it is nil, is told of each connection that the client begins to use, in this session or a later one.
	Connected func(addr string, welcome *pb.Welcome)
	// SignOfLife, unless it is nil, is told whenever the client, as it dials, has a new sign that the cell is back (L6). It must not wait.
	SignOfLife func()
	// Replaced, unless it is nil, is told if the cell's restoration is found serving, before the session ends for that.
	Replaced func(why error)
	// Seen, unless it is nil, is where the client keeps what it has seen, together with others of its process.
	Seen *Seen

	// These describe the dialer that FetchStatus was given: how it resolves names, and whether it checks certificates.
	LookUp    LookUp
	Certified bool
}

type errandKey struct{}

// WithErrand returns a context that carries an errand.
func WithErrand(ctx context.Context, e Errand) context.Context {
	return context.WithValue(ctx, errandKey{}, e)
}

// ErrandOf returns the zero value if the context carries none.
func ErrandOf(ctx context.Context) Errand {
	e, _ := ctx.Value(errandKey{}).(Errand)
	return e
}
