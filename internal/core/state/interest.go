package state

import (
	"iter"
	"math/bits"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxInterests is how many names one session may cache or watch.
const MaxInterests = 1 << 16

const (
	noTopic = -1
	// firstInterests is the room that a session starts with, to spare it three growths.
	firstInterests = 8
	// maxOrderedInterests is how many a session keeps in order. To insert one among
	// 65,536 would move a megabyte, and an entry may have thousands.
	maxOrderedInterests = 1024
)

// An InterestTable knows which sessions may cache which names. Each interest is in
// its session's list and in its topic's, and is charged to the session's account.
// Every addition and removal also goes to the interest log, which is how interests are saved.
type InterestTable struct {
	changes  *changeSet
	meta     *cellMeta
	tree     *tree
	access   *AccessControl
	accounts *AccountTable
	sessions *SessionTable

	topics   topicSet
	count    int    // of all sessions' interests
	sum      uint64 // of their checksums
	log      interestLog
	relogged []interest // a buffer

	compaction compactionStep
}

func newInterestTable(changes *changeSet, meta *cellMeta, tree *tree, access *AccessControl, accounts *AccountTable, sessions *SessionTable) InterestTable {
	return InterestTable{
		changes: changes, meta: meta, tree: tree, access: access, accounts: accounts, sessions: sessions,
		topics: topicSet{byName: newHashIndex(meta.corruption)},
		log:    newInterestLog(),
	}
}

func (it *InterestTable) topic(in interest) *topic { return it.topics.bySlot.at(in.topic) }

// Sessions yields the sessions that may cache a name.
func (it *InterestTable) Sessions(name string) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		t := it.topics.find(name)
		if t == noTopic {
			return
		}
		slots := it.verifiedSlots(t)
		if len(slots) >= sortSlotsMin {
			slots = sortSlots(slots, len(it.sessions.bySlot))
		}
		for i, slot := range slots {
			if i%PrefetchBatch == 0 {
				it.sessions.prefetchSessions(slots[i:min(i+PrefetchBatch, len(slots))])
			}
			if !yield(it.sessions.bySlot[slot]) {
				return
			}
		}
	}
}

// sortSlotsMin is how many are worth visiting in order of slot, which is much
// the order that they have in memory.
const sortSlotsMin = 2048

// sortSlots returns distinct slots, all below the limit, in order. For half a
// million, a sort would take longer than the visit.
func sortSlots(slots []int32, limit int) []int32 {
	out := make([]int32, 0, len(slots))
	for i, word := range newSlotSet(slots, limit) {
		for ; word != 0; word &= word - 1 {
			out = append(out, int32(i*64+bits.TrailingZeros64(word)))
		}
	}
	return out
}

func (it *InterestTable) gain(in *pb.Interest, sess *Session, topic int32) {
	if sess == nil || sess.Ending() {
		return
	}
	it.add(sess, in.Name, topic, in.Number, it.accounts.CanAddInterest(sess)) // mutant:Q1-gain
}

// add takes the name's topic, or noTopic. It only renumbers if there is no room.
func (it *InterestTable) add(sess *Session, name string, topic int32, number uint64, hasRoom bool) {
	in := interest{number: number, topic: topic}
	i, ok := sess.findTopic(in.topic)
	if ok {
		it.renumber(sess, i, number)
		return
	}
	if !hasRoom || number == 0 {
		return
	}
	if in.topic == noTopic {
		in.topic = it.topics.add(name)
		it.accounts.chargeTopic(sess.account, it.topic(in), +1)
		i, _ = sess.findTopic(in.topic)
	}
	if sess.interests == nil {
		sess.interests = make([]interest, 0, firstInterests)
	}
	t := it.topic(in)
	in = newInterest(number, in.topic, len(t.sessions))
	t.sessions = append(t.sessions, int32(sess.Slot))
	t.slotsSum += slotSum(sess.Slot)
	it.accounts.chargeInterest(sess.account, len(sess.interests), len(name), number, +1)
	sess.insertInterest(i, in)
	sess.namesHash += t.nameHash
	it.sum += interestSum(sess.Token, t.nameHash, number)
	it.count++
	it.logEvent(sess, t, number)
}

// renumber does nothing unless the number is above that which the interest had.
func (it *InterestTable) renumber(sess *Session, i int, number uint64) {
	old := sess.interests[i]
	if !it.verifyInterest(sess, old) || number <= old.number {
		return
	}
	it.accounts.chargeLog(sess.account, compactReckoning, packedEventBytes(number)-packedEventBytes(old.number))
	sess.interests[i] = newInterest(number, old.topic, old.place())
	nameHash := it.topic(old).nameHash
	it.sum += interestSum(sess.Token, nameHash, number) - interestSum(sess.Token, nameHash, old.number)
	it.logEvent(sess, it.topic(old), number)
}

func (it *InterestTable) lose(in *pb.Interest, sess *Session, topic int32) {
	if sess == nil {
		return
	}
	if i, ok := sess.findTopic(topic); ok && sess.interests[i].number <= in.Number { // mutant:C1-lose
		it.logEvent(sess, it.topic(sess.interests[i]), 0)
		it.drop(sess, i)
	}
}

// removeSession drops all the interests of a session that ends.
func (it *InterestTable) removeSession(sess *Session) {
	if len(sess.interests) > 0 {
		it.logEvent(sess, &topic{name: allNames}, 0)
	}
	for i, dropped := len(sess.interests)-1, 0; i >= 0; i, dropped = i-1, dropped+1 {
		if dropped%fewItems == 0 {
			it.prefetchDrops(sess.interests[max(i+1-fewItems, 0):])
		}
		it.drop(sess, i)
	}
}

func (it *InterestTable) drop(sess *Session, i int) {
	in := sess.interests[i]
	if !it.verifyInterest(sess, in) {
		return
	}
	t := it.topic(in)
	last := len(t.sessions) - 1
	moved := it.sessions.bySlot[t.sessions[last]]
	if in.place() == 0 {
		it.accounts.chargeTopic(sess.account, t, -1)
		if last > 0 {
			it.accounts.chargeTopic(moved.account, t, +1)
		}
	}
	j, _ := moved.findTopic(in.topic)
	moved.interests[j].maskedPlace ^= uint32(last ^ in.place())
	t.sessions[in.place()] = t.sessions[last]
	t.slotsSum -= slotSum(sess.Slot)
	t.sessions = shrink(t.sessions[:last])
	sess.deleteInterest(i)
	sess.namesHash -= t.nameHash
	it.sum -= interestSum(sess.Token, t.nameHash, in.number)
	it.count--
	it.accounts.chargeInterest(sess.account, len(sess.interests), len(t.name), in.number, -1)
	if last == 0 {
		it.topics.remove(in.topic)
	}
}
