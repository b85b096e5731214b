package sim

import (
	"maps"
	"path"
	"strings"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A model is the cell as its documents describe it: one copy, no time, and no
// thought for speed. It shares no code with internal/core/state.
type model struct {
	revision uint64
	files    files
	sessions map[uint64]uint64 // the ID of each open one, by token
	locks    map[string]*modelLock
	granted  map[request]uint64 // the number of every grant there has been

	principals     map[uint64]*pb.Principal // of every session there has been, by token
	quotas         map[string]quota         // by principal
	version        uint32                   // the cell's
	refusedWaiters map[request]bool         // the claims that lost their right as they waited

	steps          state.StepLimits
	promotionsLeft int               // in this entry
	ending         map[uint64]ending // by token, for the sessions whose ends have begun and not finished

	time    uint64   // of this entry
	chosen  []string // the results that the cell gave this change: see resolve
	results []string // of the last try
}

// A request names one request of one session.
type request struct{ session, id uint64 }

// A result is what a client should be told of a change.
type result struct {
	code     pb.Code // of the error, if any
	revision uint64
	results  string
}

const succeeded = pb.Code_UNSPECIFIED

type files map[string]file

type file struct {
	dir                           bool
	owner                         uint64
	instance, generation, listing uint64
	contents                      string
	acl                           acl
	aclGeneration                 uint64
	writer                        string // who pays for it
	stamps
}

type stamps struct {
	created, modified uint64
	lastWriter        string
}

func newModel(steps state.StepLimits) *model {
	return &model{
		revision: 1,
		files:    files{"/": {dir: true, instance: 1, generation: 1, listing: 1, aclGeneration: 1}},
		sessions: map[uint64]uint64{},
		locks:    map[string]*modelLock{},
		granted:  map[request]uint64{},

		principals:     map[uint64]*pb.Principal{},
		quotas:         map[string]quota{},
		refusedWaiters: map[request]bool{},

		steps:  steps,
		ending: map[uint64]ending{},
	}
}

func (m *model) next() uint64 {
	m.revision++
	return m.revision
}

func (m *model) isOpen(token uint64) bool {
	return m.sessions[token] != 0 && m.ending[token] == notEnding
}

func (m *model) change(by request, c *pb.Change) result {
	switch {
	case c.Txn != nil:
		return m.transact(by.session, c.Txn)
	case c.Acquire != nil:
		return result{code: m.acquire(by, c.Acquire)}
	case c.Quota != nil:
		return result{code: m.setQuota(by.session, c.Quota)}
	default:
		m.withdraw(m.claim(request{by.session, c.Release}))
	}
	return result{}
}

func (m *model) transact(session uint64, txn *pb.Txn) result {
	after, code := m.try(session, txn)
	if code != succeeded {
		return result{code: code}
	}
	m.files = after
	m.forgetIdleLocks()
	return result{revision: m.next(), results: strings.Join(m.results, " ")}
}

// try returns the files as a transaction would leave them, or why it would fail.
func (m *model) try(session uint64, txn *pb.Txn) (files, pb.Code) {
	after, by := maps.Clone(m.files), m.caller(session)
	m.results = nil
	for _, asked := range txn.Ops {
		op := m.resolve(asked, after)
		if f, exists := after[op.Path]; exists && !by.mayDo(op, f) {
			return nil, pb.Code_PERMISSION
		}
		if op.IfHeld != nil && !m.isHeld(op.IfHeld) {
			return nil, pb.Code_STALE
		}
		if code := after.do(op, by, m.revision+1); code != succeeded {
			return nil, code
		}
		if asked.Kind == pb.Op_ADD && !by.admits(after[op.Path].acl.read) {
			return nil, pb.Code_PERMISSION
		}
	}
	after.stamp(m.revision+1, m.time, by.name)
	if m.overQuota(by.name, after) {
		after.keepWriters(m.files)
	}
	if m.overQuota(by.name, after) {
		return nil, pb.Code_LIMIT
	}
	return after, succeeded
}

// dropFiles removes a session's ephemeral files.
func (m *model) dropFiles(session uint64) {
	revision := m.next()
	for p, f := range m.files {
		if f.owner == session {
			delete(m.files, p)
			m.files.relist(path.Dir(p), revision)
		}
	}
	m.forgetIdleLocks()
}

func (fs files) do(op *pb.Op, by caller, revision uint64) pb.Code {
	f, exists := fs[op.Path]
	foreign := f.owner != 0 && f.owner != by.session
	switch {
	case op.GetIfInstance() != 0 && op.GetIfInstance() != f.instance:
		return pb.Code_GONE
	case op.IfGeneration != nil && *op.IfGeneration != f.generation:
		return pb.Code_CONFLICT
	case op.Kind == pb.Op_CHECK, op.Kind == pb.Op_MKDIR && op.Parents && f.dir:
		return succeeded
	case op.Kind == pb.Op_DELETE:
		return fs.remove(op.Path, foreign, revision)
	case op.Kind == pb.Op_SET_ACL && !exists:
		return pb.Code_NOT_FOUND
	case op.Kind == pb.Op_SET_ACL:
		f.acl, f.aclGeneration, f.listing = aclOf(op.Acl), revision, revision
		fs[op.Path] = f
		return succeeded
	case !exists:
		f = file{dir: op.Kind == pb.Op_MKDIR, contents: string(op.Contents)}
		if op.Ephemeral {
			f.owner = by.session
		}
		return fs.create(op.Path, f, by, op.Parents, revision)
	case op.Kind == pb.Op_WRITE && f.dir:
		return pb.Code_IS_DIR
	case op.Kind != pb.Op_WRITE, op.Ephemeral && f.owner == 0:
		return pb.Code_EXISTS
	case foreign:
		return pb.Code_PERMISSION
	}
	f.contents, f.generation, f.writer = string(op.Contents), revision, by.name
	fs[op.Path] = f
	return succeeded
}

func (fs files) create(p string, f file, by caller, parents bool, revision uint64) pb.Code {
	dir := path.Dir(p)
	switch _, exists := fs[dir]; {
	case !exists && !parents:
		return pb.Code_NOT_FOUND
	case !exists:
		if code := fs.create(dir, file{dir: true}, by, true, revision); code != succeeded {
			return code
		}
	}
	if p != "/acl" {
		f.acl = fs[dir].acl
	}
	if !by.admits(f.acl.write) {
		return pb.Code_PERMISSION
	}
	if !fs[dir].dir {
		return pb.Code_NOT_DIR
	}
	f.writer = by.name
	f.instance, f.generation, f.listing, f.aclGeneration = revision, revision, revision, revision
	fs[p] = f
	fs.relist(dir, revision)
	return succeeded
}

func (fs files) remove(p string, foreign bool, revision uint64) pb.Code {
	switch _, exists := fs[p]; {
	case !exists:
		return pb.Code_NOT_FOUND
	case len(fs.children(p)) > 0:
		return pb.Code_NOT_EMPTY
	case foreign:
		return pb.Code_PERMISSION
	}
	delete(fs, p)
	fs.relist(path.Dir(p), revision)
	return succeeded
}

// stamp gives what a revision has written its time, if the entry has one, and its writer.
func (fs files) stamp(revision, time uint64, writer string) {
	for p, f := range fs {
		if f.generation != revision || time == 0 {
			continue
		}
		if f.instance == revision {
			f.created = time
		}
		f.modified = time
		f.lastWriter = writer
		fs[p] = f
	}
}

func (fs files) relist(dir string, revision uint64) {
	d := fs[dir]
	d.listing = revision
	fs[dir] = d
}

// children returns the paths directly under dir, in no order.
func (fs files) children(dir string) []string {
	var children []string
	for p := range fs {
		if p != "/" && path.Dir(p) == dir {
			children = append(children, p)
		}
	}
	return children
}
