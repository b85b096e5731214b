package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/pb"
)

// A replicaCopy is a state with a disk.
type replicaCopy struct {
	*State
	disk map[string][]byte
}

func newReplicaCopy(s *State) *replicaCopy { return &replicaCopy{s, map[string][]byte{}} }

// loaded returns a state that is read back from its records, and awaits the earlier changes.
func (r *replicaCopy) loaded(t testing.TB) *State {
	for record := range r.TakeChanges().Records() {
		if r.disk[string(record.Key)] = record.Value; record.Delete {
			delete(r.disk, string(record.Key))
		}
	}
	s := New()
	for _, key := range slices.Sorted(maps.Keys(r.disk)) {
		if err := s.Restore([]byte(key), r.disk[key]); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Restored(); err != nil {
		t.Fatal(err)
	}
	s.AwaitEarlier()
	return s
}

// takePieces gives a state up to so many of each record from another, and returns how many it took.
func takePieces(t testing.TB, to, from *State, most int) (taken int) {
	for _, zkEvents := range []bool{false, true} {
		for range most {
			call := to.EarlierCall(zkEvents)
			if call == nil {
				break
			}
			isTaken, err := to.TakeEarlier(call, proto.CloneOf(from.GiveEarlier(call)))
			if err != nil {
				t.Fatal(err)
			}
			if !isTaken {
				break
			}
			taken++
		}
	}
	return taken
}

// heirOf returns a state that is loaded from one which has never been saved, and has taken all its earlier changes.
func heirOf(t testing.TB, s *State) *State {
	heir := newReplicaCopy(s).loaded(t)
	takePieces(t, heir, s, 1<<10)
	heir.EndEarlier()
	return heir
}

func feedAnswer(s *State, token uint64, f *pb.Feed) string {
	page, _, err := s.Feed(s.Session(token), f, 0)
	if err != nil {
		return err.Code.String()
	}
	return fmt.Sprint(page.Through, " ", xxhash.Sum64(page.Changes))
}

// Each of two replicas is loaded again and again, and takes the earlier changes from the other, which may be behind it or ahead.
func TestReplicasThatHaveTakenEarlierChangesAnswerAsOneThatWasNeverLoaded(t *testing.T) {
	outcomes := map[string]int{}
	for seed := range uint64(30) {
		source := newEntrySource(seed, earlierVersion)
		whole, replicas := New(), []*replicaCopy{newReplicaCopy(New()), newReplicaCopy(New())}
		var log [][]byte
		applied := map[*State]int{}
		catchUp := func(s *State, entries int) {
			for ; entries > 0 && applied[s] < len(log); entries-- {
				b, _ := DecodeEntry(slices.Clone(log[applied[s]]))
				s.Apply(0, b)
				applied[s]++
			}
		}
		revisions := []uint64{}
		for round := range 6 {
			for range 8 {
				log = append(log, source.entry())
				catchUp(whole, 1)
				revisions = append(revisions, whole.Revision())
			}
			r, other := replicas[round%2], replicas[1-round%2]
			catchUp(r.State, 5+source.rand.IntN(12))
			loaded := r.loaded(t)
			applied[loaded], r.State = applied[r.State], loaded
			for range 20 {
				catchUp(r.State, source.rand.IntN(2))
				takePieces(t, r.State, other.State, 1)
				catchUp(other.State, 1)
			}
			r.EndEarlier()
			catchUp(r.State, len(log))
			compareFeeds(t, r.State, whole, revisions, outcomes)
		}
	}
	if outcomes["page"] < 1000 || outcomes["MISSED"] < 1000 || outcomes["events"] < 1000 {
		t.Errorf("the answers were only %v", outcomes)
	}
}

func compareFeeds(t *testing.T, got, want *State, revisions []uint64, outcomes map[string]int) {
	for _, token := range want.Sessions.tokens() {
		for _, since := range revisions {
			for _, f := range []*pb.Feed{{Path: "/"}, {Path: "/a"}, {Path: "/b/a"}, {Path: "/a", Net: true}, {Path: testMount, ZkEvents: true}} {
				f.Since = since
				has, wanted := feedAnswer(got, token, f), feedAnswer(want, token, f)
				switch isMissed := has == "MISSED"; {
				case f.ZkEvents && isMissed && !want.Session(token).Admin(): // a loaded state knows less of those rights
				case has != wanted:
					t.Fatalf("%s is told %s of %v, and not %s", want.Session(token).Principal(), has, f, wanted)
				case isMissed:
					outcomes["MISSED"]++
				case f.ZkEvents:
					outcomes["events"]++
				default:
					outcomes["page"]++
				}
			}
		}
	}
	if err := got.Damage(); err != nil {
		t.Fatal(err)
	}
}

func TestEarlierChangesBringWhatDecidesMissed(t *testing.T) {
	for _, ops := range [][]*pb.Op{
		{writeList("crew", "")},
		{writing("/d/secret", 2), writeList("others", "alice")},
		{writing("/d/f", 2), settingReaders("/d/f", "")},
	} {
		c := newFollowedCell()
		since := c.do(writeList("crew", "alice"), writing("/d/f", 1), writing("/d/secret", 1), settingReaders("/d/secret", "others"))
		for _, op := range ops {
			c.do(op)
		}
		if got := feedAnswer(heirOf(t, c.State), c.alice.Token, &pb.Feed{Path: "/d", Since: since}); got != "MISSED" {
			t.Errorf("after %v alice is told %s", ops, got)
		}
	}

	c := newStagingCell(t)
	feed := &pb.Feed{Path: "/d/new/f", Since: c.Revision()}
	c.wantCode(0, c.importing(1, opAt(pb.Op_PUBLISH, "/d/new")))
	c.takeOver(t)
	if c.missed(feed) == nil {
		t.Error("a feed below a published import goes on without its file")
	}
}

// takeOver replaces the state with one that is loaded, and has taken the earlier changes.
func (z *zkCell) takeOver(t *testing.T) {
	old := z.State
	z.reloadZK(t)
	z.AwaitEarlier()
	takePieces(t, z.State, old, 1<<10)
	z.EndEarlier()
}

func TestLoadedStateTakesEarlierChangesForFeeds(t *testing.T) {
	c := newZKCellAt(t, earlierVersion)
	since := c.Revision()
	c.want("OK", c.write(zkMake("/a", 0))...)
	c.takeOver(t)
	for _, f := range []*pb.Feed{{Path: "/other"}, {Path: testMount}, {Path: testMount, ZkEvents: true}} {
		f.Since = since
		if err := c.missed(f); err != nil {
			t.Error(err)
		}
	}
}

func TestEarlierEventsOfADeletedNodeAreNotJudgedByTodaysLists(t *testing.T) {
	root := newZKCellAt(t, earlierVersion)
	alice := root.open(principals[1])
	root.native(writeList("team", principals[1].Name))
	root.write(zkMake("/a", 0), zkMake("/a/b", 0))
	root.native(settingReaders("/zk/a", "team"), settingReaders("/zk/a/b", "team"))
	feed := &pb.Feed{Path: testMount, Since: root.Revision(), ZkEvents: true}
	root.write(zkRemove("/a/b"), zkRemove("/a"))
	root.native(writeList("team", ""))
	root.takeOver(t)
	if alice.missed(feed) == nil {
		t.Error("the deletion of /a/b is passed over in silence")
	}
}

func TestFeedWaitsWhileEarlierChangesMayCome(t *testing.T) {
	c := newFollowedCell()
	var revisions []uint64
	for range 30 {
		revisions = append(revisions, c.do(writing("/d/a", 100<<10)))
	}
	heir := newReplicaCopy(c.State).loaded(t)
	told := func(since uint64) string { return feedAnswer(heir, c.alice.Token, &pb.Feed{Path: "/d", Since: since}) }
	takePieces(t, heir, c.State, 2)
	if near, far := told(revisions[27]), told(revisions[0]); near != feedAnswer(c.State, c.alice.Token, &pb.Feed{Path: "/d", Since: revisions[27]}) || far != "OVERLOADED" {
		t.Errorf("with two pieces, a feed that is a little behind is told %s, and another %s", near, far)
	}
	heir.EndEarlier()
	if got := told(revisions[0]); got != "MISSED" {
		t.Errorf("once no more will come, it is told %s", got)
	}
}

func TestEarlierChangesTakeOnlyTheRoomThatIsLeft(t *testing.T) {
	c := newFollowedCell()
	for range 30 {
		c.do(writing("/d/a", 100<<10))
	}
	old := c.State
	c.State = newReplicaCopy(old).loaded(t)
	var revisions []uint64
	for range 15 {
		revisions = append(revisions, c.do(writing("/d/b", 100<<10)))
	}
	if taken := takePieces(t, c.State, old, 1<<10); taken == 0 || c.feed.bytes > c.feed.limit || c.EarlierCall(false) != nil {
		t.Errorf("it took %d pieces, and has %d bytes", taken, c.feed.bytes)
	}
	c.EndEarlier()
	for range 100 { // the pieces leave in their turn
		revisions = append(revisions, c.do(writing("/d/b", 100<<10)))
		if got := feedAnswer(c.State, c.token, &pb.Feed{Path: "/d", Since: c.feed.floor}); c.Damage() != nil || got == "MISSED" {
			t.Fatalf("a feed from the floor is told %s: %v", got, c.Damage())
		}
	}
	if c.feed.floor < revisions[0] || c.feed.bytes > c.feed.limit {
		t.Errorf("the record has %d bytes, after revision %d", c.feed.bytes, c.feed.floor)
	}
}

func TestAlteredPieceIsNotTaken(t *testing.T) {
	c := newFollowedCell()
	c.do(writing("/d/a", 10))
	heir := newReplicaCopy(c.State).loaded(t)
	call := heir.EarlierCall(false)
	encoded := pb.Encode(c.GiveEarlier(call))
	for i := range encoded {
		altered, piece := slices.Clone(encoded), &pb.EarlierChanges{}
		altered[i] ^= 4
		if piece.UnmarshalVT(altered) != nil {
			continue
		}
		if isTaken, _ := heir.TakeEarlier(call, piece); isTaken {
			t.Fatalf("it took one with byte %d altered", i)
		}
	}
}

// If this fails, what the records hold has changed. Raise recordFormat, unless that has risen since the last release.
func TestRecordsAreOfTheirFormat(t *testing.T) {
	c := newZKCellAt(t, earlierVersion)
	c.write(zkMake("/a", 0), zkSet("/a", []byte("x")))
	c.native(writing("/d/e/f", 3), settingReaders("/d", "team"), settingReaders("/zk/a", "team"))
	c.native(deletion("/d/e/f"))
	hash := xxhash.New()
	for _, zkEvents := range []bool{false, true} {
		q, _ := c.recordOf(zkEvents)
		for r := range q.after(0, wholeTree, &c.corruption) {
			_, _ = hash.Write(r) // it never fails
		}
	}
	if got := fmt.Sprintf("%d %x", recordFormat, hash.Sum64()); got != "1 4e220de0a2718c12" {
		t.Errorf("the format and the hash are %s", got)
	}
}

func BenchmarkPieceOfEarlierChanges(b *testing.B) {
	c := newFollowedCell()
	for i := range 5000 {
		c.do(writing(fmt.Sprintf("/d/%d/%d", i%50, i), 100))
	}
	heir := newReplicaCopy(c.State).loaded(b)
	call := &pb.EarlierCall{Format: recordFormat, Through: c.feed.blocks[len(c.feed.blocks)-1].latest()}
	piece := c.GiveEarlier(call)
	b.Run("give", func(b *testing.B) {
		for b.Loop() {
			c.GiveEarlier(call)
		}
		b.ReportMetric(float64(len(piece.Revisions)), "bytes")
	})
	b.Run("take", func(b *testing.B) {
		for b.Loop() {
			heir.feed = feedRecord{limit: minFeedBytes, floor: call.Through, latest: call.Through}
			heir.AwaitEarlier()
			if isTaken, err := heir.TakeEarlier(call, piece); !isTaken {
				b.Fatal(err)
			}
		}
	})
}
