package session

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// An Answer is what was read under a name. It never changes.
type Answer struct {
	*pb.Answer
	// Err is set if the name is absent, or a listing was asked of a file.
	// These are answers too, and are cached like any other.
	Err error

	statOnly bool
}

func errSenseless(path string) error {
	return pb.Errorf(pb.Code_INVALID, "%s: the cell's reply makes no sense", path)
}

// verified returns the reply to a call, with a listing's edits made if they fit. In place
// of an answer that fails its checksum it returns a refusal, so that the read is sent again (S4).
func (c *Call) verified(r *pb.Reply) *pb.Reply {
	a := r.Answer
	if a == nil || c.request.Read == nil {
		return r
	}
	if len(a.Edits) > 0 && c.known != nil {
		if entries, ok := pb.EditListing(c.known.Entries, a.Edits); ok {
			a = &pb.Answer{Version: a.Version, Cacheable: a.Cacheable, Entries: entries, More: a.More, Checksum: a.Checksum}
			r = &pb.Reply{Id: r.Id, Answer: a}
		}
	}
	if !a.IsAltered(c.request.Read.Name) { // mutant:S4-verified
		return r
	}
	c.request = proto.CloneOf(c.request) // one that has been sent must not change
	c.request.Read.AcceptsEdits = false  // the fault may lie in the proxy's edits, or in our own listing
	return &pb.Reply{Id: r.Id, Error: pb.ErrAltered}
}

// newAnswer interprets the result of a read, which said that it had the known answer unless that is nil.
func newAnswer(r *pb.Read, known *Answer, reply *pb.Reply, err error) (*Answer, error) {
	if err != nil {
		return nil, err
	}
	a := &Answer{Answer: reply.Answer, statOnly: r.StatOnly}
	path, _ := name.Parse(r.Name)
	switch {
	case a.Answer == nil || len(a.Edits) > 0 || a.Unchanged && known == nil:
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
