package session

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// An Answer is what was read under a name. It never changes. It does not keep the message that it came in, which is twice its size.
type Answer struct {
	Version uint64 // zero if the name is absent
	// Err is set if the name is absent, or a listing was asked of a file.
	// These are answers too, and are cached like any other.
	Err error
	// Children is set if the name is the listing of a directory. It has them all, unless it was given to a Watch.
	Children *Children

	NotDir    bool // a listing was asked of a file
	Cacheable bool // the master gave leave with it
	statOnly  bool
	Node      Node
}

// AnswerOf returns what a message says of a name, but for its Err and Children.
func AnswerOf(m *pb.Answer) *Answer {
	return &Answer{Version: m.Version, NotDir: m.NotDir, Cacheable: m.Cacheable, Node: nodeOf(m)}
}

// size returns about the memory that it takes beyond entryOverhead.
func (a *Answer) size() int {
	n := &a.Node
	return len(n.Data) + len(n.Writer) + len(n.ACL.Read) + len(n.ACL.Write) + len(n.ACL.Change) + a.Children.size()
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
	path, _ := name.Parse(r.Name)
	switch m := reply.Answer; {
	case m == nil || m.Unchanged && known == nil:
		return nil, errSenseless(path)
	case m.Unchanged:
		return known, nil
	}
	a := AnswerOf(reply.Answer)
	a.Children = c.children()
	a.statOnly = r.StatOnly && c.listing == nil
	switch {
	case a.Version == 0:
		a.Err, a.statOnly = pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", path), false
	case a.NotDir:
		a.Err = pb.Errorf(pb.Code_NOT_DIR, "%s is not a directory", path)
	}
	return a, nil
}
