package sim

import (
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A view is all that can be learned under one name, in a form that can be
// compared: of a node, a listing or a lock. The zero view is of one that is absent.
type view struct {
	version uint64
	stat    stat
	body    string
	held    []uint64 // in the history of a lock: the numbers of the grants in force
	denied  []string // in the history: the principals that may not read it
	partial bool     // the body was not asked for
	begun   bool     // the body is only the beginning of a listing, as a watch may be given
}

type stat struct {
	dir, ephemeral                 bool
	instance, generation, checksum uint64
	size                           int
	acl                            acl
	aclGeneration                  uint64
	stamps
}

func (v view) matches(truth view) bool {
	hasBody := v.body == truth.body || v.begun && strings.HasPrefix(truth.body, v.body)
	return v.version == truth.version && v.stat == truth.stat && (v.partial || hasBody)
}

// hasSameRights reports whether two views in a history agree on who may read, and on which grants stand.
func (v view) hasSameRights(other view) bool {
	return slices.Equal(v.denied, other.denied) && slices.Equal(v.held, other.held)
}

// viewOf returns what an answer says.
func viewOf(a *session.Answer, statOnly bool) view {
	n := &a.Node
	v := view{
		version: a.Version, body: n.Data, partial: statOnly,
		stat: stat{n.Dir, n.Ephemeral, n.Instance, n.Generation, n.Checksum, int(n.Size), acl{n.ACL.Read, n.ACL.Write, n.ACL.Change}, n.ACLGeneration,
			stamps{n.Created, n.Modified, n.Writer}},
	}
	if a.NotDir {
		v.body = notDir
	}
	if a.Children != nil {
		for e := range a.Children.From("") {
			v.body += entryText(e.Name, e.Dir, e.Ephemeral)
		}
	}
	return v
}

// viewOfMessage returns what a replica's own answer says.
func viewOfMessage(m *pb.Answer) view {
	v := viewOf(session.AnswerOf(m), false)
	for _, e := range m.Entries {
		v.body += entryText(e.Name, e.Dir, e.Ephemeral)
	}
	return v
}

const notDir = "(not a directory)"

func entryText(name string, dir, ephemeral bool) string {
	switch {
	case dir:
		return name + "/ "
	case ephemeral:
		return name + "* "
	}
	return name + " "
}

func lockName(path string) string { return "the lock of " + path }

func lockView(info *pb.LockInfo) view {
	if info == nil {
		return view{}
	}
	return view{version: 1, body: string(pb.Encode(info))}
}

// view returns what a read of a node or a listing should say.
func (fs files) view(of string) view {
	p, listing := name.Parse(of)
	f, exists := fs[p]
	switch {
	case !exists:
		return view{}
	case listing && !f.dir:
		return view{version: f.listing, body: notDir}
	case listing:
		v := view{version: f.listing}
		for _, child := range slices.Sorted(slices.Values(fs.children(p))) {
			v.body += entryText(path.Base(child), fs[child].dir, fs[child].owner != 0)
		}
		return v
	}
	v := view{version: max(f.generation, f.aclGeneration), body: f.contents}
	v.stat = stat{f.dir, f.owner != 0, f.instance, f.generation, 0, len(f.contents), f.acl, f.aclGeneration, f.stamps}
	if !f.dir {
		v.stat.checksum = xxhash.Sum64String(f.contents)
	}
	return v
}
