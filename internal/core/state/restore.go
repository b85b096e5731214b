package state

// A state is loaded in three steps. LoadParts take the records. Assemble joins the parts and builds
// the indexes, each at its final size. Restored then holds the whole to the sum that was saved with it.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

var (
	errOrphan = fmt.Errorf("%w: it belongs to no session", ErrCorrupt)
	errKey    = fmt.Errorf("%w: its key is unknown", version.ErrUnsupported)
)

// Parallel runs so many jobs, in any order or at once, and returns when all have. A job may call it again.
type Parallel func(jobs int, run func(job int))

func inTurn(jobs int, run func(job int)) {
	for job := range jobs {
		run(job)
	}
}

func (parallel Parallel) all(jobs ...func()) { parallel(len(jobs), func(i int) { jobs[i]() }) }

// each calls f for every number below n, so many in a job.
func (parallel Parallel) each(n, perJob int, f func(int)) {
	parallel((n+perJob-1)/perJob, func(job int) {
		for i := job * perJob; i < min((job+1)*perJob, n); i++ {
			f(i)
		}
	})
}

// Restore adds a saved record to a new state, for a caller that has one goroutine. Records must come in key order,
// and be followed by Restored. Until then the state has only the cell's own. It keeps neither slice.
func (s *State) Restore(key, value []byte) error {
	if s.loading == nil {
		s.loading = NewLoadPart()
	}
	if string(key) == cellKey {
		return inRecord(cellKey, s.restore(cellKey, value))
	}
	return s.loading.Add(key, value)
}

// Restored ends a series of Restores, or follows Assemble. It fails with ErrBadContents unless every
// file had its contents among the records, or was unread, and there were no others. It fails with ErrCorrupt
// unless the rest add up to the sum that was saved with them.
func (s *State) Restored() error {
	if err := s.assembleRestores(); err != nil {
		return err
	}
	if err := s.Contents.balanceUnread(); err != nil {
		return err
	}
	return s.verifyLoaded(s.Sum(), s.tree.nodes.len() == 1 && s.Sessions.Len() == 0)
}

func (s *State) assembleRestores() error {
	part := s.loading
	if part == nil {
		return nil
	}
	s.loading = nil
	return s.Assemble([]*LoadPart{part}, inTurn)
}

// Assemble gives a new state all its records, and uses up the parts. Those of contents may be left for AddContents.
func (s *State) Assemble(parts []*LoadPart, parallel Parallel) error {
	var all LoadPart
	var zkReaders []map[string]uint64
	for _, p := range parts {
		p.EndRange()
		all.children.runs = append(all.children.runs, p.children.runs...)
		all.sessions = append(all.sessions, p.sessions...)
		all.pages = append(all.pages, p.pages...)
		all.others = append(all.others, p.others...)
		all.hasReapable = all.hasReapable || p.hasReapable
		zkReaders = append(zkReaders, p.zkReaders)
	}
	s.AddContents(parts)
	s.adoptNodes(parts, parallel)
	for _, p := range parts {
		*p = LoadPart{}
	}

	if i := slices.IndexFunc(all.others, func(r keyed[[]byte]) bool { return r.key == interestLogKey }); i >= 0 {
		if err := s.Interests.log.restore(all.others[i].value); err != nil {
			return inRecord(interestLogKey, err)
		}
	}
	var interestsErr, ephemeralsErr error
	parallel.all(
		func() {
			s.Sessions.load(all.sessions)
			all.sessions = nil
			parallel.all(
				func() { interestsErr = s.Interests.load(all.pages, parallel) },
				func() { ephemeralsErr = s.loadEphemerals() },
			)
		},
		func() {
			if all.hasReapable {
				s.loadReapable()
			}
		},
		func() { s.tree.nodes.index(parallel) },
		func() { s.tree.index.fill(all.children.runs) },
		func() { slices.SortFunc(all.others, byKey) },
	)
	if err := cmp.Or(interestsErr, ephemeralsErr); err != nil {
		return err
	}
	for i, r := range all.others {
		all.others[i] = keyed[[]byte]{} // or they would all be held beside what is made of them
		if err := s.restore(r.key, r.value); err != nil {
			return inRecord(r.key, err)
		}
	}
	s.loadZKRights(zkReaders)
	return nil
}

// AddContents takes parts that have only records from FirstContentsKey on.
func (s *State) AddContents(parts []*LoadPart) {
	for _, p := range parts {
		s.Contents.hashBalance += p.hashBalance
		s.Contents.addUnread(p.unread)
	}
}

// adoptNodes moves the parts' nodes into the tree, but not into its indexes.
func (s *State) adoptNodes(parts []*LoadPart, parallel Parallel) {
	// For each part, the state's slots by the part's.
	writers, acls := make([]slotTable[uint32], len(parts)), make([]slotTable[uint32], len(parts))
	for i, p := range parts {
		s.tree.bytes += p.bytes
		s.tree.sum += p.sum
		s.Locks.idle += p.locks.idle
		s.Locks.sum += p.locks.sum
		for _, a := range p.accounts.bySlot.values {
			writers[i].add(s.Accounts.adoptFiles(a).slot)
		}
		for _, shared := range p.nodes.acls.bySlot.values {
			acls[i].add(s.tree.nodes.acls.share(shared.acl, shared.nodes))
		}
	}
	parallel(len(parts), func(i int) {
		for packed := range parts[i].nodes.all() {
			h := packed.header()
			h.writer = writers[i].at(h.writer)
			if h.hasExtras {
				extras := packed.ownExtras()
				extras.author = writers[i].at(extras.author)
			}
			h.acl = acls[i].at(h.acl)
		}
	})
	for _, p := range parts {
		s.tree.nodes.items.adopt(&p.nodes.items)
	}
}

// index makes byPath afresh from the items.
func (t *nodeTable) index(parallel Parallel) {
	t.byPath = newHashIndex(t.byPath.corruption)
	slabs := t.items.slabs.values
	runs := make([]hashRun, len(slabs))
	parallel(len(slabs), func(i int) {
		runs[i] = hashRun{address((i + 1) * slabItems), make([]uint32, slabs[i].len())}
		for place, item := range slabs[i].all() {
			runs[i].hashes[place] = t.byPath.hashName(packedNode(item).path())
		}
	})
	t.byPath.fill(runs, parallel)
}

// loadEphemerals gives the sessions the files that they own.
func (s *State) loadEphemerals() error {
	for packed := range s.tree.nodes.all() {
		owner := packed.extras().owner
		if owner == 0 {
			continue
		}
		if s.Session(owner) == nil {
			return inRecord(nodeKey(packed.path()), errOrphan)
		}
		s.Sessions.trackEphemeral(strings.Clone(packed.path()), nil, &node{owner: owner})
	}
	return nil
}

func (st *SessionTable) load(records []keyed[*pb.SessionRecord]) {
	for i, r := range records {
		records[i] = keyed[*pb.SessionRecord]{} // as in Assemble
		st.restore(r.key[1:], r.value)
	}
}

// restore takes one of the records that are not loaded in bulk. They come in key order, after all that are.
func (s *State) restore(key string, value []byte) error {
	switch kind, rest := key[0], key[1:]; {
	case key == inventoryKey:
		return s.meta.restoreInventory(value)
	case key == waitsKey:
		return s.meta.restoreWaits(value)
	case kind == kindCell:
		err := s.meta.restore(value)
		s.Contents.takenRevision, s.Contents.savedRevision = s.meta.revision, s.meta.revision
		s.feed.beginAt(s.meta.revision)       // mutant:P14-restore
		s.zkEvents.beginAt(s.meta.zkRevision) // mutant:P14-zk-restore
		return err
	case kind == kindSession && len(rest) == tokenLen+1:
		return s.Sessions.restoreLanePage(rest, value)
	case key == interestLogKey:
		return nil // it came before the pages
	case kind == kindInterest:
		return s.Interests.restoreLegacy(key, value)
	case kind == kindNode:
		return s.restoreNode(rest, value)
	case kind == kindLock:
		return s.Locks.restore(rest, value)
	case kind == kindQuota:
		return s.Accounts.restoreQuota(rest, value)
	}
	return errKey
}

func (s *State) restoreNode(path string, value []byte) error {
	r := &pb.NodeRecord{}
	if err := decode(r, value); err != nil {
		return err
	}
	if r.Owner != 0 && s.Session(r.Owner) == nil {
		return errOrphan
	}
	n := nodeOf(r, &s.Accounts)
	if n.isExternal() {
		s.Contents.hashBalance += contentsHash(path, n.checksum)
	}
	s.tree.verifyContents(path, &n)
	s.replace(path, s.tree.get(path), &n)
	s.feed.rights = rightsHistory{} // nobody has joined a list by its being loaded
	s.Locks.restoreFromNode(path, r.Lock)
	return nil
}
