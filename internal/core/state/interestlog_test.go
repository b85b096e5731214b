package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// churn returns an entry that gains and loses interests, and now and then opens or ends a session.
func (p *randomDriver) churn() *pb.Batch {
	tokens, b := p.Sessions.tokens(), &pb.Batch{}
	if len(tokens) < 20 {
		return &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{}}}}
	}
	draw := func() *pb.Interest {
		return &pb.Interest{Session: tokens[p.rand.IntN(len(tokens))], Name: fmt.Sprint("/", p.rand.IntN(30)), Number: 1 + p.rand.Uint64N(5)}
	}
	for range p.rand.IntN(10) {
		b.AddedInterests, b.RemovedInterests = append(b.AddedInterests, draw()), append(b.RemovedInterests, draw(), draw())
	}
	if p.rand.IntN(50) == 0 {
		b.Commands = []*pb.Command{{Session: draw().Session, Expire: true}}
	}
	return b
}

func (p *randomDriver) pages() (n int) {
	for key := range p.disk {
		if strings.HasPrefix(key, interestLogKey) {
			n++
		}
	}
	return n - 1
}

// One replica saves after every entry and runs on; the other saves seldom, and then restarts.
func TestInterestLogIsCompleteBoundedAndTheSameOnEveryReplica(t *testing.T) {
	for _, raisedAt := range []int{0, 700, 720, 4000} { // some in the midst of a compaction
		t.Run(fmt.Sprint("packed from entry ", raisedAt), func(t *testing.T) { testInterestLog(t, raisedAt) })
	}
}

func testInterestLog(t *testing.T, raisedAt int) {
	const mostPages = 4 * 20 * 30 / pageEvents // for four notes of every possible interest
	steady, restarted := newRandomDriver(1), newRandomDriver(2)
	for entry := range 4000 {
		b := steady.churn()
		if entry >= raisedAt {
			b.Version = CompactVersion
		}
		steady.Apply(0, b)
		restarted.Apply(0, b)
		if steady.save(); restarted.rand.IntN(30) > 0 {
			continue
		}
		restarted.State = restarted.reload(t)
		if !maps.EqualFunc(steady.disk, restarted.disk, bytes.Equal) || steady.pages() > mostPages {
			t.Fatalf("entry %d: the stores differ, or are too large, with %d and %d pages", entry, steady.pages(), restarted.pages())
		}
		if auditAll(steady.State) != auditAll(restarted.State) || steady.Size() != restarted.Size() {
			t.Fatalf("entry %d: the state read back differs", entry)
		}
	}
	if steady.Interests.log.first < 2*mostPages {
		t.Fatalf("only %d pages were ever deleted", steady.Interests.log.first)
	}
}

func TestCompactionPausesAfterALargeSession(t *testing.T) {
	const sessions, interests = 3, 1000
	s := New()
	open := func() uint64 {
		return s.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{}}}})[0].Opened.Token
	}
	var tokens []uint64
	for range 3 * sessions {
		b := &pb.Batch{}
		tokens = append(tokens, open())
		for i := range interests {
			b.AddedInterests = append(b.AddedInterests, &pb.Interest{Session: tokens[len(tokens)-1], Name: fmt.Sprint("/", i), Number: 1})
		}
		s.Apply(0, b)
	}
	for _, token := range tokens[sessions:] {
		s.Apply(0, &pb.Batch{Commands: []*pb.Command{{Session: token, Expire: true}}})
	}
	entries := 0
	for ; s.Interests.log.first == 0; entries++ {
		s.Apply(0, &pb.Batch{})
	}
	if entries < (sessions-1)*interests/compactionEvents {
		t.Fatalf("%d entries swept %d sessions of %d interests", entries, sessions, interests)
	}
}

// A client chooses its nonces, and it took 23 minutes of one core to find two that give one token.
func TestSessionInheritsNoInterestFromAnEndedOneWithItsToken(t *testing.T) {
	p := newRandomDriver(1)
	openAs := func(id, nonce uint64) uint64 {
		p.meta.revision = id - 1
		p.meta.reseal()
		open := &pb.Open{Nonce: nonce, Principal: &pb.Principal{Name: "mallory"}}
		return p.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: open}}})[0].Opened.Token
	}
	token := openAs(28, 0x63ad2b724bd65dd6)
	p.Apply(0, &pb.Batch{
		AddedInterests: []*pb.Interest{{Session: token, Name: "/old", Number: 1}},
		Commands:       []*pb.Command{{Session: token, Expire: true}},
	})
	if openAs(32, 0x296338a43325c1c8) != token {
		t.Fatal("the nonces no longer collide")
	}
	p.Apply(0, &pb.Batch{AddedInterests: []*pb.Interest{{Session: token, Name: "/new", Number: 1}}})
	if restarted := p.reload(t); auditAll(restarted) != auditAll(p.State) {
		t.Error("a replica that restarts differs from the others, and would stop")
	}
}

func TestInterestOfAnEarlierReleaseMovesIntoTheInterestLog(t *testing.T) {
	p := newRandomDriver(1)
	token := p.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{}}}})[0].Opened.Token
	key := string(binary.BigEndian.AppendUint64([]byte{kindInterest}, token)) + "/f"
	p.disk[key] = pb.Encode(&pb.Interest{Number: 7})
	for range 2 {
		var err error
		p.save()
		if p.State, err = load(p.disk); err != nil || !p.Lookup("/f").HasInterest(p.Session(token), 7) {
			t.Fatal("the interest was lost:", err)
		}
	}
	if p.disk[key] != nil {
		t.Fatal("its old record is still there")
	}
}

// A load holds about 20 bytes for each event and 50 for each name, beside the pages.
func TestWeightsBoundWhatALoadOfInterestsHolds(t *testing.T) {
	for _, c := range []struct {
		sessions int
		kept     func(int) string
		fresh    int // 1 if the names that come and go are always new
		most     int // times the weight
	}{{100, shortPath, 0, 2}, {100, shortPath, 1, 2}, {1, longestPath, 0, 1}} {
		f := newFiller(CompactVersion)
		f.request = 0
		for range c.sessions {
			f.cache(f.open(), earlyInterests, c.kept)
		}
		for round := range 1000 {
			nameOf := func(i int) string { return shortPath(i + c.fresh*10*round) }
			if round == 0 {
				f.cache(f.open(), 10, nameOf)
			}
			f.request = 0
			token := f.open()
			f.cache(token, 10, nameOf)
			f.expire(token)
			f.save()
			part, held := NewLoadPart(), 0
			for key, value := range f.disk {
				if strings.HasPrefix(key, interestLogKey) && part.Add([]byte(key), value) == nil {
					held += len(value)
				}
			}
			for _, page := range part.pages {
				readPage(page.value, func(e loggedEvent) { held += 20 + 50*min(len(e.name), 1) })
			}
			if weight := f.Size().SessionMemory; held > c.most*weight {
				t.Fatalf("round %d: a load holds %d bytes for sessions that weigh %d", round, held, weight)
			}
		}
	}
}
