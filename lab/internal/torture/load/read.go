package load

import (
	"context"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A reader reads rooms, and records what it is told.
type reader struct {
	layout Layout
	client client
	log    *journal
}

func (r reader) begin(kind record.Kind, room string) *record.Op {
	return &record.Op{Kind: kind, Room: room, Session: r.client.ID(), Call: history.Now()}
}

// read does a Read, Stat, Fetch or List, and returns the contents if it got any.
func (r reader) read(ctx context.Context, kind record.Kind, room string, file int) (op *record.Op, contents []byte) {
	path := r.layout.file(room, file)
	if kind == record.List {
		path = r.layout.room(room)
	}
	op = r.begin(kind, room)
	a, err := r.client.read(ctx, kind, path)
	op.File, op.Revision, op.Instance, op.Sum, op.Names, op.Unconfirmed = file, a.Revision, a.Instance, a.Sum, a.Names, a.Unconfirmed
	r.log.finish(op, err)
	return op, a.Data
}
