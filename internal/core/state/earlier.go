package state

// The records of feeds and of ZooKeeper's events are in no snapshot and in no store, so a state that is loaded begins them afresh.
// It then takes their earlier parts from other replicas, a piece at a time and newest first, so that as master it can go on with
// any feed that they could (P14). Every replica records the same, so any may give any piece.
//
// A piece brings the changes to rights, the purges and the publications of its range, since those decide MISSED. A replica remembers only each
// principal's last move. If that is after the range it comes with a later piece, or from the log before this replica can be master.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// earlierVersion is the cell version from which every member answers an EarlierCall.
	earlierVersion = 8
	// recordFormat must rise with any change to what a revision has in either record. Replicas that differ in it give each other nothing.
	recordFormat = 1
	// A piece has at most one revision more than pieceBytes, so that neither replica's loop is held for long.
	pieceBytes = 256 << 10
	// Past maxPieceMoves a piece says that anybody may have moved.
	maxPieceMoves = 1 << 12
)

var (
	errEarlierAwaited = pb.Errorf(pb.Code_OVERLOADED, "this master is still fetching the changes from before it loaded its state; try again")
	errBadPiece       = errors.New("its record of earlier changes is altered")
)

// earlierWait says which records are to be extended. The zero earlierWait has none.
type earlierWait struct {
	isAwaited bool
	feed, zk  recordWait
	loaded    uint64 // the state's revision, as it was loaded
	zkLoaded  uint64 // the floor of the record of events, as it was loaded
}

type recordWait struct {
	floor  uint64 // of the record, unless that has since dropped some for want of room
	isFull bool
}

// AwaitEarlier is for a state that has just been loaded, and whose owner will fetch the earlier changes.
// Until EndEarlier, a feed that needs them is told to ask again.
func (s *State) AwaitEarlier() {
	s.earlier = earlierWait{isAwaited: true, feed: recordWait{floor: s.feed.floor}, zk: recordWait{floor: s.zkEvents.floor}, zkLoaded: s.zkEvents.floor}
	s.earlier.loaded = s.meta.revision
}

// EndEarlier says that no more will come. The readers must be stopped.
func (s *State) EndEarlier() { s.earlier.isAwaited = false }

// AwaitsEarlier reports whether the state is between the two, in a cell whose members can give it any.
func (s *View) AwaitsEarlier() bool { return s.earlier.isAwaited && s.Version() >= earlierVersion }

// tooFarBehind answers a feed from before a record's floor.
func (s *View) tooFarBehind(f *pb.Feed) *pb.Error {
	if s.AwaitsEarlier() {
		return errEarlierAwaited
	}
	return missed(f, "the subscriber is too far behind")
}

// refuseEarlierEvents returns why a session may not have ZooKeeper's events from before the state was loaded, or nil. The zkRightsHistory
// knows only the lists of the nodes that were loaded, and not of those that had been deleted. So this goes by the history of all lists.
func (s *View) refuseEarlierEvents(sess *Session, f *pb.Feed, since uint64) *pb.Error {
	if since >= s.earlier.zkLoaded || sess.Admin() {
		return nil
	}
	s.feed.settle(&s.tree)
	switch {
	case since < s.feed.floor:
		return s.tooFarBehind(f)
	case s.feed.rights.listsChangedAfter(sess, since): // mutant:Z6-earlier
		return missed(f, rightsChanged)
	}
	return nil
}

func (s *View) recordOf(zkEvents bool) (*feedRecord, *recordWait) {
	if zkEvents {
		return &s.zkEvents, &s.earlier.zk
	}
	s.feed.settle(&s.tree)
	return &s.feed, &s.earlier.feed
}

// EarlierCall returns that for the next piece of one record, without its cell, or nil if the record needs none.
func (s *View) EarlierCall(zkEvents bool) *pb.EarlierCall {
	q, wait := s.recordOf(zkEvents)
	if !s.AwaitsEarlier() || wait.isFull || q.floor != wait.floor || q.floor == 0 {
		return nil
	}
	return &pb.EarlierCall{Format: recordFormat, ZkEvents: zkEvents, Through: q.floor}
}

// GiveEarlier answers another replica's call. It is a query.
func (s *View) GiveEarlier(call *pb.EarlierCall) *pb.EarlierChanges {
	q, _ := s.recordOf(call.ZkEvents)
	piece := &pb.EarlierChanges{After: call.Through, Through: call.Through}
	if call.Format != recordFormat || q.floor >= call.Through {
		return piece
	}
	if s.meta.revision < call.Through { // mutant:P14-earlier-behind
		piece.AskAgain = true
		return piece
	}
	piece.After = q.pieceStart(call.Through)
	for r := range q.after(piece.After, wholeTree, &s.corruption) {
		if r.number() > call.Through {
			break
		}
		piece.Revisions = append(piece.Revisions, r...)
		piece.Ends = append(piece.Ends, uint32(len(piece.Revisions)))
	}
	if s.Damage() != nil {
		return &pb.EarlierChanges{After: call.Through, Through: call.Through}
	}
	if !call.ZkEvents {
		q.addHistories(piece)
	}
	piece.Checksum = pieceChecksum(piece)
	return piece
}

// pieceStart returns the revision after which a piece begins that ends at another, which is above the floor.
func (q *feedRecord) pieceStart(through uint64) uint64 {
	size := 0
	blocks := q.blocks[:sort.Search(len(q.blocks), func(i int) bool { return q.blocks[i].at(0).number() > through })]
	for _, b := range slices.Backward(blocks) {
		for i := sort.Search(len(b.ends), func(i int) bool { return b.at(i).number() > through }) - 1; i >= 0; i-- {
			if size += len(b.at(i)); size >= pieceBytes {
				return b.at(i).previous()
			}
		}
	}
	return q.floor
}

func (q *feedRecord) addHistories(piece *pb.EarlierChanges) {
	piece.Joined = q.rights.joined.within(piece.After, piece.Through)
	piece.Left = q.rights.left.within(piece.After, piece.Through)
	piece.ReadersSet = q.rights.readersSet
	piece.ZkAclsBound = q.rights.zkACLsBound
	piece.Purged = q.purges.after(piece.After)
	all := q.published.queue
	for i := sort.Search(len(all), func(i int) bool { return all[i].revision > piece.After }); i < len(all) && all[i].revision <= piece.Through; i++ {
		piece.Published = append(piece.Published, &pb.EarlierChanges_Publication{Root: all[i].root, Revision: all[i].revision})
	}
}

func (m *listMoves) within(after, through uint64) *pb.EarlierChanges_Moves {
	found := &pb.EarlierChanges_Moves{Everyone: m.everyone}
	for _, half := range [...]map[uint64]uint64{m.older, m.newer} {
		for principal, revision := range half {
			if revision <= after || revision > through {
				continue
			}
			if len(found.Moves) == maxPieceMoves {
				return &pb.EarlierChanges_Moves{Everyone: max(m.everyone, through)}
			}
			found.Moves = append(found.Moves, &pb.EarlierChanges_Move{Principal: principal, Revision: revision})
		}
	}
	slices.SortFunc(found.Moves, func(a, b *pb.EarlierChanges_Move) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Principal, b.Principal))
	})
	return found
}

func pieceChecksum(piece *pb.EarlierChanges) uint64 {
	stated := piece.Checksum
	piece.Checksum = 0
	sum := xxhash.Sum64(pb.Encode(piece))
	piece.Checksum = stated
	return sum
}

// TakeEarlier takes the answer to a call, and reports whether the record now reaches further. The readers must be stopped.
// An error is the other replica's fault, and leaves the state as it was.
func (s *State) TakeEarlier(call *pb.EarlierCall, piece *pb.EarlierChanges) (isTaken bool, _ error) {
	if wanted := s.EarlierCall(call.ZkEvents); wanted == nil || wanted.Through != call.Through || piece.After == piece.Through {
		return false, nil
	}
	if piece.Checksum != pieceChecksum(piece) || piece.Through != call.Through || !isWhole(piece) { // mutant:S4-earlier
		return false, errBadPiece
	}
	q, wait := s.recordOf(call.ZkEvents)
	earlier := s.recordFrom(piece, !call.ZkEvents)
	if q.bytes+earlier.bytes > q.limit {
		wait.isFull = true
		return false, nil
	}
	q.prepend(earlier, &s.corruption)
	q.takeHistories(piece)
	if !call.ZkEvents {
		q.purges.take(piece.Purged, s.earlier.loaded) // mutant:H2-earlier
	}
	wait.floor = q.floor
	return true, nil
}

// isWhole reports whether a piece's revisions are sound, and lead on from its start to within its end (S5).
func isWhole(piece *pb.EarlierChanges) bool {
	last, start := piece.After, 0
	for _, end := range piece.Ends {
		if int(end) < start+revisionHeader || int(end) > len(piece.Revisions) {
			return false
		}
		r := sealedRevision(piece.Revisions[start:end])
		if !r.isSound() || r.previous() != last {
			return false
		}
		last = r.number()
		start = int(end)
	}
	return start == len(piece.Revisions) && last <= piece.Through
}

// recordFrom returns a record that has only a piece's revisions.
func (s *State) recordFrom(piece *pb.EarlierChanges, isIndexed bool) *feedRecord {
	q := &feedRecord{}
	q.beginAt(piece.After)
	if len(piece.Ends) == 0 {
		return q
	}
	q.blocks = []feedBlock{{data: slices.Clip(bytes.Clone(piece.Revisions)), ends: make([]uint32, 0, len(piece.Ends))}}
	b := &q.blocks[0]
	q.bytes = b.weight()
	for _, end := range piece.Ends {
		b.ends = append(b.ends, end)
		if isIndexed {
			q.indexLatest(&s.tree)
		}
	}
	q.latest = b.latest()
	return q
}

// prepend takes the record that ends at the floor. That may be a revision which changed nothing there, so the chain is joined anew.
func (q *feedRecord) prepend(earlier *feedRecord, found *corruption) {
	if len(q.blocks) == 0 {
		q.latest = earlier.latest
	} else if first := q.blocks[0].at(0); first.isSound() {
		binary.LittleEndian.PutUint64(first[16:], earlier.latest)
		binary.LittleEndian.PutUint64(first, revisionSeal(first.number(), earlier.latest, xxhash.Sum64(first[revisionHeader:])))
	} else {
		found.report("the change after revision %d is altered", q.floor)
	}
	q.blocks = append(earlier.blocks, q.blocks...)
	q.bytes += earlier.bytes
	q.floor = earlier.floor
}

func (q *feedRecord) takeHistories(piece *pb.EarlierChanges) {
	h := &q.rights
	h.joined.take(piece.Joined)                        // mutant:A1-earlier-joined
	h.left.take(piece.Left)                            // mutant:A1-earlier-left
	h.readersSet = max(h.readersSet, piece.ReadersSet) // mutant:A1-earlier-readers
	h.zkACLsBound = max(h.zkACLsBound, piece.ZkAclsBound)
	q.published.prepend(piece.Published) // mutant:import-earlier
}

// take adds earlier moves to the older half. For those that do not fit, anybody may have moved.
func (m *listMoves) take(earlier *pb.EarlierChanges_Moves) {
	m.everyone = max(m.everyone, earlier.GetEveryone())
	for _, move := range earlier.GetMoves() {
		if len(m.older) >= maxNotedPrincipals {
			m.everyone = max(m.everyone, move.Revision)
			continue
		}
		if m.older == nil {
			m.older = map[uint64]uint64{}
		}
		m.older[move.Principal] = max(m.older[move.Principal], move.Revision)
		m.olderThrough = max(m.olderThrough, move.Revision)
	}
}

func (h *publicationHistory) prepend(earlier []*pb.EarlierChanges_Publication) {
	if len(earlier) == 0 {
		return
	}
	if h.latest == nil {
		h.latest = map[string]uint64{}
	}
	var queue []publication
	for _, p := range earlier {
		root := strings.Clone(p.Root)
		h.latest[root] = max(h.latest[root], p.Revision)
		queue = append(queue, publication{root, p.Revision})
	}
	h.queue = append(queue, h.queue...)
}
