package state

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A LoadPart takes ranges of a state's saved records, and does all the work on them that needs no other record.
// Parts share nothing, so each core can fill one. State.Assemble then makes a state of them.
type LoadPart struct {
	// Nearly all nodes are packed at once. Their slots are this part's own until it is assembled.
	nodes       nodeTable
	accounts    AccountTable
	locks       LockTable // only its count and sum of those that are in the nodes
	children    runBuilder
	bytes       int      // as in a tree
	sum         uint64   // likewise
	hashBalance uint64   // as in a ContentStore
	unread      []string // likewise
	hasReapable bool     // see reapIndex

	zkReaders map[string]uint64 // the readers of ZooKeeper's nodes, each with its highest ACL generation

	sessions []keyed[*pb.SessionRecord]
	pages    []keyed[*pb.InterestLogPage]
	others   []keyed[[]byte] // still encoded

	longNames map[string]string // see addPage
	record    pb.NodeRecord     // is used again for each
}

// keyed is a record's value and its key.
type keyed[T any] struct {
	key   string
	value T
}

func byKey[T any](a, b keyed[T]) int { return strings.Compare(a.key, b.key) }

// NewLoadPart returns one that has no records.
func NewLoadPart() *LoadPart {
	p := &LoadPart{accounts: newAccountTable(nil, nil), longNames: map[string]string{}}
	p.nodes.writers = &p.accounts.bySlot
	return p
}

// Add takes the next record of a range, in key order. It keeps neither slice, and of contents only a hash.
// If several ranges fail, the error of the first is the one to report: the cell's record may explain the others (V2).
func (p *LoadPart) Add(key, value []byte) error { return inRecord(asString(key), p.add(key, value)) }

// EndRange must be called unless the next record follows the last with none between them.
func (p *LoadPart) EndRange() { p.children.cut() }

func inRecord(key string, err error) error {
	if err != nil {
		return fmt.Errorf("record %q: %w", key, err)
	}
	return nil
}

func (p *LoadPart) add(key, value []byte) error {
	if len(key) == 0 {
		return errKey
	}
	switch kind, rest := key[0], asString(key[1:]); {
	case kind == kindNode && name.CheckLong(rest) == nil:
		return p.addNode(rest, value)
	case kind == kindContents && len(value) == 0:
		p.unread = append(p.unread, strings.Clone(rest))
		return nil
	case kind == kindContents:
		p.hashBalance -= contentsHash(rest, xxhash.Sum64(value))
		return nil
	case kind == kindSession && len(rest) == tokenLen:
		r := &pb.SessionRecord{}
		p.sessions = append(p.sessions, keyed[*pb.SessionRecord]{string(key), r})
		return decode(r, value)
	case isPageKey(asString(key)):
		return p.addPage(string(key), value)
	case asString(key) == inventoryKey, asString(key) == waitsKey:
	case kind == kindCell:
		if err := new(cellMeta).restore(value); err != nil {
			return err
		}
	case kind == kindNode, kind < kindCell, kind > kindContents:
		return errKey
	}
	p.others = append(p.others, keyed[[]byte]{string(key), bytes.Clone(value)})
	return nil
}

// addPage keeps one copy of each long name. A page that is not packed has it for every session, and no weight in memory allows for that.
func (p *LoadPart) addPage(key string, value []byte) error {
	const long = 48
	page := &pb.InterestLogPage{}
	p.pages = append(p.pages, keyed[*pb.InterestLogPage]{key, page})
	err := decode(page, value)
	for i, of := range page.Names {
		if len(of) > long {
			page.Names[i] = cmp.Or(p.longNames[of], of)
			p.longNames[page.Names[i]] = page.Names[i]
		}
	}
	return err
}

// decodeNodeAgain uses the memory of the record's last contents and ACL.
func decodeNodeAgain(r *pb.NodeRecord, value []byte) error {
	if r.Acl != nil {
		*r.Acl = pb.ACL{}
	}
	*r = pb.NodeRecord{Contents: r.Contents[:0], Acl: r.Acl}
	return decode(r, value)
}

func (p *LoadPart) addNode(path string, value []byte) error {
	r := &p.record
	if err := decodeNodeAgain(r, value); err != nil {
		return err
	}
	_, isList := listName(path)
	if isRare := isList || path == name.Root || r.Stage != 0 || len(r.Contents) > maxPackedContents; isRare {
		p.others = append(p.others, keyed[[]byte]{nodeKey(path), bytes.Clone(value)})
		return nil
	}
	n := nodeOf(r, &p.accounts)
	if n.hasAlteredContents() { // mutant:S5-load-contents
		return errAlteredContents
	}
	if n.isExternal() {
		p.hashBalance += contentsHash(path, n.checksum)
	}
	p.sum += n.reseal(path)
	p.bytes += n.size()
	p.hasReapable = p.hasReapable || n.life().length != 0
	p.noteZKReaders(&n)
	p.accounts.countNode(&n, n.footprints(path), +1)
	packed := packedNode(p.nodes.items.at(p.nodes.pack(path, &n, nil, p.locks.countInNode(path, r.Lock))))
	p.children.add(packed.path(), n.childKind())
	return nil
}

var errAlteredContents = fmt.Errorf("%w: its contents are altered", ErrCorrupt)

// hasAlteredContents takes a node that has just been made of its record.
func (n *node) hasAlteredContents() bool {
	return !n.hasItsContents() || n.isExternal() && n.contents != ""
}

func nodeOf(r *pb.NodeRecord, accounts *AccountTable) node {
	n := node{
		dir: r.Dir, owner: r.Owner, instance: r.Instance, generation: r.Generation, aclGeneration: r.AclGeneration,
		listing: r.Listing, count: uint32(r.Children) + r.ExternalSize, checksum: r.Checksum, writer: accounts.account(r.Writer),
		stamps: stamps{stamp(r.Created), stamp(r.Modified)}, zk: znodeOf(r.Zk), stage: r.Stage,
	}
	if r.Shrunk {
		n.count |= shrunkMark
	}
	if r.HasNumber {
		n.count |= numberMark
	}
	if r.Author != nil {
		n.author = accounts.account(*r.Author)
	}
	if !sameACL(r.Acl, nil) {
		n.acl = r.Acl
	}
	n.shareContents(r.Contents)
	return n
}
