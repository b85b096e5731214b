package state

// These let a salvage make a state of the records that remain, when a store has lost some. No running replica uses them.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// Remains are the records before FirstContentsKey that a store can still read, by their keys.
type Remains map[string][]byte

// NoteGap takes a range of keys, both included, in which records may have been lost. It drops the records that
// make no sense without those, and says for an operator what a restored cell may lack.
func (r Remains) NoteGap(first, last string) (losses []string) {
	reaches := func(kind byte) bool { return first < string(rune(kind+1)) && last >= string(rune(kind)) }
	if reaches(kindSession) || reaches(kindInterest) {
		r.dropKind(kindInterest)
	}
	if reaches(kindSession) || reaches(kindLock) {
		r.dropKind(kindLock)
	}
	for _, kind := range []struct {
		byte
		what string
	}{{kindNode, "nodes whose paths"}, {kindQuota, "quotas of principals whose names"}} {
		if reaches(kind.byte) {
			losses = append(losses, kind.what+" sort "+describeRange(kind.byte, first, last))
		}
	}
	return losses
}

func describeRange(kind byte, first, last string) string {
	from, to := "from the first", "to the last"
	if rest, ok := strings.CutPrefix(first, string(rune(kind))); ok && rest != "" {
		from = fmt.Sprintf("from %q", strings.TrimSuffix(rest, "\x00"))
	}
	if rest, ok := strings.CutPrefix(last, string(rune(kind))); ok {
		to = fmt.Sprintf("to %q", rest)
	}
	return from + " " + to
}

func (r Remains) dropKind(kind byte) {
	maps.DeleteFunc(r, func(key string, _ []byte) bool { return key[0] == kind })
}

// Mend follows the last NoteGap, and makes the records agree with one another. It returns the
// paths of the nodes that it has made for the sake of their children. Only administrators may use those.
func (r Remains) Mend() (made []string, err error) {
	if r[cellKey] == nil {
		return nil, fmt.Errorf("%w: the cell's own record is lost", ErrCorrupt)
	}
	nodes := map[string]*pb.NodeRecord{}
	for key, value := range r {
		if key[0] != kindNode {
			continue
		}
		n := &pb.NodeRecord{}
		if err := decode(n, value); err != nil {
			return nil, inRecord(key, err)
		}
		if n.Owner == 0 || r[sessionKey(n.Owner)] != nil {
			nodes[key[1:]] = n
		}
	}
	for _, path := range slices.Sorted(maps.Keys(nodes)) {
		made = append(made, makeAncestors(nodes, path)...)
	}
	countChildren(nodes)
	r.dropKind(kindNode)
	for path, n := range nodes {
		r[nodeKey(path)] = pb.Encode(n)
	}
	maps.DeleteFunc(r, func(key string, _ []byte) bool { return r.isOrphan(key) })
	return made, nil
}

// isOrphan reports whether a record is part of a session, or of a node's lock, that is gone.
func (r Remains) isOrphan(key string) bool {
	switch key[0] {
	case kindSession:
		return len(key) > 1+tokenLen && r[key[:1+tokenLen]] == nil
	case kindLock:
		path, _, _ := strings.Cut(key[1:], positionSeparator)
		return path != name.Root && r[nodeKey(path)] == nil
	}
	return false
}

// makeAncestors returns the paths of those that were missing.
func makeAncestors(nodes map[string]*pb.NodeRecord, path string) (made []string) {
	if path == name.Root {
		return nil
	}
	dir, _ := name.Split(path)
	if nodes[dir] != nil {
		return nil
	}
	made = append(makeAncestors(nodes, dir), dir)
	const at = rootRevision
	n := &pb.NodeRecord{Dir: true, Instance: at, Generation: at, AclGeneration: at, Listing: at}
	if above, _ := name.Split(dir); dir != name.Root && nodes[above].Zk != nil {
		n.Dir = false
		n.Zk = &pb.ZKNodeRecord{Pzxid: at}
		n.Checksum = xxhash.Sum64(nil)
	}
	nodes[dir] = n
	return made
}

func countChildren(nodes map[string]*pb.NodeRecord) {
	counts := map[string]int{}
	for path, n := range nodes {
		if dir, _ := name.Split(path); path != name.Root && n.Stage == 0 {
			counts[dir]++
		}
	}
	for path, n := range nodes {
		if n.Zk != nil {
			n.Zk.Children = int32(counts[path])
		} else if n.Dir {
			n.Children = uint64(counts[path])
		}
	}
}

// Scan visits the records in key order.
func (r Remains) Scan(visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if err := visit([]byte(key), r[key]); err != nil {
			return err
		}
	}
	return nil
}

// RestoredFromRemains is RestoredWithoutContents for records that have been mended, and so have a sum of their own.
func (s *State) RestoredFromRemains() error {
	if err := s.assembleRestores(); err != nil {
		return err
	}
	s.meta.setSavedSum(s.Sum())
	return s.RestoredWithoutContents()
}

// ExpectSessions takes the entries that are to be applied to remains. A change can fare otherwise there than it did in the cell,
// which shifts the later revisions. Tokens depend on those, so without this every later session's changes would be refused.
func (s *State) ExpectSessions(batches []*pb.Batch) {
	s.Sessions.loggedTokens = map[uint64]bool{}
	for _, b := range batches {
		for _, c := range b.Commands {
			s.Sessions.loggedTokens[c.Session] = true
		}
	}
}

// realign returns the ID that the cell gave the session which is about to open, as far as the log shows.
// If revisions have fallen behind the cell's it makes up for them, so that later conditions on generations hold again.
func (st *SessionTable) realign(o *pb.Open) (id uint64) {
	const maxShift = 1 << 12
	next := st.meta.revision + 1
	for shift := uint64(0); st.loggedTokens != nil && shift < maxShift; shift++ {
		for _, id := range []uint64{next + shift, next - shift} {
			if token := pb.Token(digest(o.Nonce, id), o.Principal); st.loggedTokens[token] && st.get(token) == nil {
				st.meta.revision = max(st.meta.revision, id-1)
				return id
			}
		}
	}
	return next
}
