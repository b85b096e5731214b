package load

import (
	"context"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A reader reads rooms, and records what it is told.
type reader struct {
	layout Layout
	client *bastion.Client
	log    *journal
}

func (r reader) begin(kind record.Kind, room string) *record.Op {
	return &record.Op{Kind: kind, Room: room, Session: r.client.ID(), Call: history.Now()}
}

// read does a Read, Stat, Fetch or List, and returns the contents if it got any.
func (r reader) read(ctx context.Context, kind record.Kind, room string, file int) (op *record.Op, contents string) {
	state, _, changed := r.client.Lease()
	op = r.begin(kind, room)
	op.File = file
	contents, err := r.ask(ctx, op)
	select {
	case <-changed:
	default:
		op.Unconfirmed = state != bastion.Safe
	}
	r.log.finish(op, err)
	return op, contents
}

func (r reader) ask(ctx context.Context, op *record.Op) (contents string, err error) {
	var f bastion.File
	switch path := r.layout.file(op.Room, op.File); op.Kind {
	case record.List:
		listing, err := r.client.List(ctx, r.layout.room(op.Room))
		op.Revision, op.Names = listing.Version, strings.Join(listing.Names(), "")
		return "", err
	case record.Stat:
		stat, err := r.client.Stat(ctx, path)
		op.Revision, op.Instance, op.Sum = stat.Generation, stat.Instance, stat.Checksum
		return "", err
	case record.Fetch:
		f, err = r.client.Fetch(ctx, path)
	default:
		f, err = r.client.Read(ctx, path)
	}
	if err == nil {
		noteFile(op, f)
	}
	return f.Data, err
}

func noteFile(op *record.Op, f bastion.File) {
	op.Revision, op.Instance, op.Sum = f.Generation, f.Instance, xxhash.Sum64String(f.Data)
}
