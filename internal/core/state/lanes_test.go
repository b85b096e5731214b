package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A laneModel is one session whose client keeps the rules for lanes, with the worst network and masters:
// any change that was ever sent may be logged again at any time, and each copy may be denied its lane.
type laneModel struct {
	*filler
	t     *testing.T
	rand  *rand.Rand
	token uint64
	sent  []*sentChange
	lanes int // the client uses more of them as it goes on
}

type sentChange struct {
	id      uint64
	change  *pb.Change
	effects int
	told    *pb.Reply // the first reply that was not "unknown"
}

// send numbers a write, an Acquire or a release. A release follows its Acquire in that lane, or else cancels it.
func (m *laneModel) send() {
	m.request++
	m.lanes += m.rand.IntN(2)
	c := &pb.Change{Lane: uint32(m.rand.IntN(m.lanes) * (1 + m.rand.IntN(2)*pageLanes))}
	switch earlier := m.some(); {
	case earlier != nil && earlier.change.Acquire != nil:
		c.Release, c.Cancel = earlier.id, m.rand.IntN(2) == 0
		if !c.Cancel {
			c.Lane = earlier.change.Lane
		}
	case m.rand.IntN(2) == 0:
		c.Acquire = &pb.Acquire{Path: "/", Shared: true}
	default:
		c.Txn = &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: longestPath(0), Parents: m.rand.IntN(4) == 0}}}
	}
	m.sent = append(m.sent, &sentChange{id: m.request, change: c})
}

func (m *laneModel) some() *sentChange {
	if len(m.sent) == 0 {
		return nil
	}
	return m.sent[m.rand.IntN(len(m.sent))]
}

// log applies a copy of a change, in any form that a master may give it.
func (m *laneModel) log(s *sentChange) {
	c := &pb.Command{Session: m.token, Request: s.id, Change: s.change, BriefError: m.rand.IntN(2) == 0}
	c.NoNewLane = m.rand.IntN(3) > 0 && (s.change.Lane > 1 || s.change.Cancel) // or the bar would soon cover every lane
	if c.NoNewLane && s.change.Release == 0 {
		c.Change, c.Refusal = &pb.Change{Lane: s.change.Lane}, pb.Errorf(pb.Code_LIMIT, "no room")
	}
	revision := m.Revision()
	reply := m.do(c).Reply
	if m.Revision() != revision {
		s.effects++
	}
	switch {
	case reply.Error.GetCode() == pb.Code_UNKNOWN_OUTCOME:
	case s.told == nil:
		s.told = reply
	case s.told.Error.GetCode() != reply.Error.GetCode() && (s.told.Error == nil || reply.Error == nil), s.told.Revision != reply.Revision:
		m.t.Fatalf("%v was told %v, and then %v", s.change, s.told, reply)
	}
}

func (m *laneModel) check() {
	for _, s := range m.sent {
		switch release := s.change.Release; {
		case s.effects > 1:
			m.t.Fatalf("%v took effect twice", s.change)
		case s.told == nil:
		case release == 0 && (s.told.Error == nil) != (s.effects == 1):
			m.t.Fatalf("%v was told %v, and took effect %d times", s.change, s.told, s.effects)
		case release != 0 && (s.told.Error != nil || m.Session(m.token).Claim(release) != nil):
			m.t.Fatalf("%v was told %v, and the claim is %v", s.change, s.told, m.Session(m.token).Claim(release))
		}
	}
}

// This is P8, and that a release leaves no grant behind, for sessions that have a laneBar.
func TestChangesTakeEffectOnceWhicheverCopiesAreDeniedTheirLanes(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &laneModel{filler: newFiller(LaneBarVersion), t: t, rand: rand.New(rand.NewPCG(seed, 0)), lanes: 1}
			m.token = m.open()
			m.send()
			for range 60 {
				switch m.rand.IntN(10) {
				case 0:
					m.save()
					m.State = m.reload(t)
				case 1, 2, 3:
					m.send()
				default:
					m.log(m.some())
				}
				m.check()
			}
		})
	}
}

// trim may come at any time, and keep any number of lanes.
func (m *laneModel) trim() {
	sess := m.Session(m.token)
	keep := 1 + m.rand.IntN(1+sess.Lanes())
	m.do(&pb.Command{TrimLanes: sess.ID, KeepLanes: uint32(keep), TrimThrough: m.request})
	if sess.Lanes() > keep {
		m.t.Fatalf("it has %d lanes, and was to keep %d", sess.Lanes(), keep)
	}
}

func TestChangesTakeEffectOnceWheneverLanesAreTrimmed(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &laneModel{filler: newFiller(TrimLanesVersion), t: t, rand: rand.New(rand.NewPCG(seed, 0)), lanes: 1}
			m.token = m.open()
			m.send()
			for range 80 {
				switch m.rand.IntN(12) {
				case 0:
					m.save()
					before := m.Session(m.token)
					m.State = m.reload(t)
					if after := m.Session(m.token); after.Lanes() != before.Lanes() || after.charged != before.charged {
						t.Fatalf("it had %d lanes and weighed %v, but is loaded with %d and %v", before.Lanes(), before.charged, after.Lanes(), after.charged)
					}
				case 1, 2, 3:
					m.send()
				case 4:
					m.trim()
				default:
					m.log(m.some())
				}
				m.check()
			}
		})
	}
}

func TestTrimSparesLanesThatWereUsedSinceTheMasterLooked(t *testing.T) {
	f := newFiller(TrimLanesVersion)
	sess := f.Session(f.open())
	request := f.change(sess.Token, &pb.Change{Lane: 9, Acquire: &pb.Acquire{Path: "/"}})
	if f.do(&pb.Command{TrimLanes: sess.ID, TrimThrough: request - 1}); sess.Lanes() != 10 {
		t.Errorf("it has %d lanes", sess.Lanes())
	}
}

func TestALaneRemembersAllOfAReply(t *testing.T) {
	for _, r := range []*pb.Reply{
		{Id: 1, Revision: 2, Fingerprint: 3},
		{Id: 1, Error: errBarred},
		{Id: 1, Grant: &pb.Sequencer{}},
	} {
		if l := newLane(r, 0); !slices.Equal(pb.Encode(l.reply()), pb.Encode(r)) {
			t.Errorf("%v is remembered as %v", r, l.reply())
		}
	}
}

func TestAPageOfLanesIsSavedWheneverItHasChanged(t *testing.T) {
	s := New()
	var opened Outcome
	s.Sessions.open(&pb.Open{Principal: &pb.Principal{Name: "alice"}}, &opened)
	sess := opened.Opened
	sess.paged = true
	for id := range uint64(3) {
		s.Sessions.remember(sess, pageLanes, &pb.Reply{Id: id + 1})
		isPage := func(r changedRecord) bool { return r.key == lanePageKey(sess.Token, 1) }
		if !slices.ContainsFunc(s.TakeChanges().records, isPage) {
			t.Errorf("save %d lacks it", id)
		}
	}
}
