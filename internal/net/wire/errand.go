package wire

import "context"

// An Errand is what one of our own commands asks of the client library beyond its public options. It travels in the
// context of bastion.Dial or bastion.FetchStatus.
type Errand struct {
	// CellID, unless it is zero, is the cell that an earlier step has found. Every hello names it, and there is no new vote (P13).
	CellID uint64
	// OnlyVote makes FetchStatus return the cell's id and nothing else, as soon as it can.
	OnlyVote bool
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
