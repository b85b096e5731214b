package master_test

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/pb"
)

// operator is the connection on which questions are asked.
const operator = relay.ClientID(math.MaxUint64)

func (c *cell) question(by *pb.Principal, q *pb.Question) *pb.Reply {
	c.diagReply = nil
	c.relay.Connect(operator, by, 0)
	defer c.relay.Disconnect(operator)
	c.relay.FromClient(c.now, operator, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Question: q}}})
	c.settle()
	return c.diagReply
}

func (c *cell) evict(cl *client) {
	c.say(cl, "eviction certain: %v", c.master.Evict(c.now, cl.session.ID()))
}

// ask runs a script's "ask lock PATH", "ask session CLIENT" or "ask slow-writes".
func (c *cell) ask(about string, args []string) {
	q := &pb.Question{SlowWrites: about == "slow-writes"}
	switch about {
	case "lock":
		q.Lock = args[0]
	case "session":
		q.Session = c.client(args[0]).session.ID()
	}
	say := func(format string, args ...any) { fmt.Fprintf(&c.out, format+"\n", args...) }
	reply := c.question(administrator, q)
	if reply.Error != nil {
		say("%s", outcome(reply.Error))
	}
	f := reply.Diagnostics
	if d := f.GetSession(); d != nil {
		say("%s, ephemerals %v, interests %v", c.who(d.Session), d.Ephemerals, d.Interests)
	}
	for _, claim := range f.GetSession().GetClaims() {
		say("  %s %s", claim.State, claim.Path)
	}
	for _, claim := range f.GetLock().GetClaims() {
		say("%s %s: %s", claim.State, claim.Mode, c.who(claim.Session))
	}
	if h := f.GetSlowWrites(); h != nil {
		say("waiting: %d for cachers, %d for the log", h.ChangesWaitingForCachers, h.ChangesWaitingForLog)
		for _, now := range h.Current {
			for _, cacher := range now.Cachers {
				say("%s waits, for %.1fs so far and %.1fs more: %s", now.Name, now.WaitedSeconds, cacher.LapsesInSeconds, c.who(cacher.Session))
			}
		}
		for _, past := range h.Recent {
			say("%s waited %.1fs (lapsed: %v): %s", past.Name, past.WaitedSeconds, past.Lapsed, c.who(past.Cachers[0].Session))
		}
	}
}

func (c *cell) who(s *pb.SessionSummary) string {
	words := []string{strconv.FormatUint(s.Id, 10)}
	for _, cl := range c.clients {
		if cl.session.ID() == s.Id {
			words[0] = cl.name
		}
	}
	if s.Address != "" {
		words = append(words, "at", s.Address)
	}
	if s.Evicted {
		words = append(words, "evicted")
	}
	return strings.Join(words, " ")
}

func TestOnlyTheStatsAreForEverybody(t *testing.T) {
	c := newCell(t)
	for _, q := range []*pb.Question{
		{Lock: "/"}, {Session: 1}, {Sessions: &pb.SessionCursor{}}, {SlowWrites: true}, {Busiest: true}, {Stats: true, Busiest: true},
	} {
		if reply := c.question(&pb.Principal{Name: "mallory"}, q); reply.Error == nil || reply.Diagnostics != nil {
			t.Errorf("a client asks %v, and is told %v", q, reply)
		}
	}
	if reply := c.question(&pb.Principal{Name: "mallory"}, &pb.Question{Stats: true}); reply.Diagnostics.GetStats() == nil {
		t.Errorf("a client asks for the stats, and is told %v", reply)
	}
}

// openBare opens n sessions that have no client. The last is p1's, and the rest are p0's.
func (c *cell) openBare(n uint64) {
	batch := &pb.Batch{Epoch: c.master.Epoch()}
	for i := range n {
		open := &pb.Open{Nonce: i, Principal: &pb.Principal{Name: fmt.Sprint("p", i/(n-1)), Role: pb.Principal_ADMIN}}
		batch.Commands = append(batch.Commands, &pb.Command{Open: open})
	}
	c.apply(pb.Encode(batch))
}

func TestSessionsComeInPagesThatBeginAgainAfterAFailover(t *testing.T) {
	const sessions = 10_000
	c := newCell(t)
	c.openBare(sessions)
	page := func(from *pb.SessionCursor) *pb.SessionPage {
		return c.question(administrator, &pb.Question{Sessions: from}).Diagnostics.Sessions
	}

	if first := page(&pb.SessionCursor{Principal: "p1"}); len(first.Sessions) != 0 || len(page(first.Next).Sessions) != 1 {
		t.Errorf("a search for the last session did not stop on the way, and then find it")
	}
	cursor := page(&pb.SessionCursor{}).Next
	c.script("failover")
	if !page(cursor).First {
		t.Errorf("a new master goes on from the old one's cursor")
	}
	seen, listed := map[uint64]bool{}, 0
	for cursor != nil {
		p := page(cursor)
		for _, s := range p.Sessions {
			seen[s.Id] = true
		}
		cursor, listed = p.Next, listed+len(p.Sessions)
	}
	if len(seen) != sessions || listed != sessions {
		t.Errorf("listed %d sessions, %d of them distinct, of %d", listed, len(seen), sessions)
	}
}

func TestRatesAndTheSplitOfTheWait(t *testing.T) {
	c := newCell(t)
	c.script("open a b")
	for range 50 {
		c.script("a write /hot 12345\na write /hot 12345\na write /warm 1\nadvance 100ms")
	}
	top := c.question(administrator, &pb.Question{Busiest: true}).Diagnostics.Busiest.FilesChanged
	if len(top) != 2 || top[0].Name != "/hot" || math.Abs(top[0].PerSecond-20) > 1 || math.Abs(top[1].PerSecond-10) > 1 {
		t.Errorf("the busiest files are %v, want /hot at 20 a second and then 10", top)
	}

	c.script("b read /hot\nb freeze\na write /hot 123\nadvance 5s\nhold-log\na write /warm 1\nadvance 100ms\nresume-log\nadvance 1s")
	cellStats := c.question(administrator, &pb.Question{Stats: true}).Diagnostics.Stats
	var changes uint32
	var cachers, commit float64
	for _, s := range cellStats.Seconds {
		changes, cachers, commit = changes+s.Changes, max(cachers, s.CachersLongestSeconds), max(commit, s.CommitP99Seconds)
	}
	if changes != 152 || cachers < 2 || cachers > 5 || commit < 0.064 || commit > 0.128 || cellStats.Nodes != 3 || cellStats.Bytes != 4 || cellStats.Interests != 1 {
		t.Errorf("the stats are %v", cellStats)
	}
	c.advance(10 * time.Minute)
	if cellStats = c.question(administrator, &pb.Question{Stats: true}).Diagnostics.Stats; len(cellStats.Seconds) != 180 || cellStats.Interests != 0 {
		t.Errorf("long after, the stats have %d seconds and %d interests", len(cellStats.Seconds), cellStats.Interests)
	}
}

// BenchmarkQuestions is how long each keeps the master from other work, in the worst case:
// a million sessions all silently cache one name and wait for its lock, and one has all the locks that it may.
func BenchmarkQuestions(b *testing.B) {
	c := newCell(b)
	c.script("open a\na write /l x\na acquire /l")
	c.openBare(1_000_000)
	batch := &pb.Batch{Epoch: c.master.Epoch()}
	claim := func(token, id uint64) {
		batch.Commands = append(batch.Commands, &pb.Command{Session: token, Request: id, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/l", Wait: true}}})
	}
	bare := c.state.Sessions.Slots()[1:]
	for _, sess := range bare {
		batch.AddedInterests = append(batch.AddedInterests, &pb.Interest{Session: sess.Token, Name: "/l", Number: 1})
		claim(sess.Token, 1)
	}
	for id := range uint64(1 << 14) {
		claim(bare[0].Token, id+2)
	}
	c.apply(pb.Encode(batch))
	c.script("failover\na write /l y")
	for name, q := range map[string]*pb.Question{
		"lock": {Lock: "/l"}, "session": {Session: bare[0].ID}, "page": {Sessions: &pb.SessionCursor{}},
		"search": {Sessions: &pb.SessionCursor{Principal: "p1"}}, "slow-writes": {SlowWrites: true}, "busiest": {Busiest: true},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c.question(administrator, q)
			}
		})
	}
}
