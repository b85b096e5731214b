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

	statOnly bool
}

func errSenseless(path string) error {
	return pb.Errorf(pb.Code_INVALID, "%s: the cell's reply makes no sense", path)
}

// newAnswer interprets the result of a read, which said that it had the known answer unless that is nil.
func newAnswer(r *pb.Read, known *Answer, reply *pb.Reply, err error) (*Answer, error) {
	if err != nil {
		return nil, err
	}
	a := &Answer{Answer: reply.Answer, statOnly: r.StatOnly}
	path, _ := name.Parse(r.Name)
	switch {
	case a.Answer == nil || (a.Unchanged || len(a.Edits) > 0) && known == nil:
		return nil, errSenseless(path)
	case a.Unchanged:
		return known, nil
	case len(a.Edits) > 0:
		entries, ok := pb.EditListing(known.Entries, a.Edits)
		if !ok {
			return nil, errSenseless(path)
		}
		a.Answer = &pb.Answer{Version: a.Version, Cacheable: a.Cacheable, Entries: entries, More: a.More}
	case a.Version == 0:
		a.Err, a.statOnly = pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", path), false
	case a.NotDir:
		a.Err = pb.Errorf(pb.Code_NOT_DIR, "%s is not a directory", path)
	}
	return a, nil
}
