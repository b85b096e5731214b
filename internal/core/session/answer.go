package session

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// An Answer is what was read under a name. It never changes.
type Answer struct {
	*pb.Answer
	// Err is set if the name is absent, or a listing was asked of a file.
	// These are answers too, and are cached like any other.
	Err error
	// Children is set if the name is the listing of a directory. It has them all, unless it was given to a Watch.
	Children *Children

	statOnly bool
	Node     Node
}

func errSenseless(path string) error {
	return pb.Errorf(pb.Code_INVALID, "%s: the cell's reply makes no sense", path)
}

// verified returns the reply to a call. In place of an answer that fails its
// checksum it returns a refusal, so that the read is sent again (S4).
func (c *Call) verified(r *pb.Reply) *pb.Reply {
	if c.request.Feed.HasAltered(r.Feed.GetPages()) { // mutant:S4-feed
		return &pb.Reply{Id: r.Id, Error: pb.ErrAltered}
	}
	a := r.Answer
	if a == nil || c.request.Read == nil {
		return r
	}
	if !a.IsAltered(c.request.Read.Name) { // mutant:S4-verified
		return r
	}
	return &pb.Reply{Id: r.Id, Error: pb.ErrAltered}
}

// answer interprets the result of a read.
func (c *Call) answer(reply *pb.Reply, err error) (*Answer, error) {
	if err != nil {
		return nil, err
	}
	r, known := c.request.Read, c.known
	a := &Answer{Answer: reply.Answer, Children: c.children(), statOnly: r.StatOnly && c.listing == nil, Node: nodeOf(reply.Answer)}
	path, _ := name.Parse(r.Name)
	switch {
	case a.Answer == nil || a.Unchanged && known == nil:
		return nil, errSenseless(path)
	case a.Unchanged:
		return known, nil
	case a.Version == 0:
		a.Err, a.statOnly = pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", path), false
	case a.NotDir:
		a.Err = pb.Errorf(pb.Code_NOT_DIR, "%s is not a directory", path)
	}
	return a, nil
}
