package state

import (
	"strconv"

	"github.com/tallowmere/bastion/internal/pb"
)

// add adds to the number in a file, and makes the file if n is nil. It tells the sum, so it needs the right to read too.
func (d *draft) add(op *pb.Op, n *node) *pb.Error {
	write := &pb.Op{Kind: pb.Op_WRITE, Path: op.Path, Parents: op.Parents}
	if err := d.do(write); err != nil {
		return err
	}
	written := d.at(op.Path)
	if err := d.state.Access.permit(d.session, toRead, op.Path, written); err != nil { // mutant:A1-add
		return err
	}
	value, isNumber := d.numberIn(op.Path, n)
	if !isNumber {
		return pb.NotCounter(op.Path)
	}
	sum := value + op.Delta
	if (sum < value) != (op.Delta < 0) {
		return pb.Errorf(pb.Code_LIMIT, "%s holds %d, and adding %d would pass the limit of 64 bits", op.Path, value, op.Delta)
	}
	written.contents = strconv.FormatInt(sum, 10) // in its node, so that the next add need not wait for the disk
	d.results = append(d.results, written.contents)
	return nil
}

// numberIn returns the number in a file, which may be nil.
func (d *draft) numberIn(path string, n *node) (value int64, isNumber bool) {
	switch {
	case n == nil:
		return 0, true
	case n.hasNumber():
		return int64(n.listing), true
	case n.isExternal(): // only some replicas have its contents in memory
		return 0, false
	case n.generation != d.revision: // a draft's own contents have no checksum yet
		d.state.tree.verifyContents(path, n)
	}
	return pb.ParseCounter(n.contents)
}
