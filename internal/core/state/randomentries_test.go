package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkrandom"
)

// An entrySource draws entries whose commands depend on one another. It applies each command to a state of its own before it draws the next.
type entrySource struct {
	*zkCell
	cap    *pb.Footprint
	sent   []*pb.Command
	grants []*pb.Sequencer
}

func newEntrySource(seed uint64, cellVersion uint32) *entrySource {
	return &entrySource{zkCell: &zkCell{randomDriver: newRandomDriver(seed), now: time.Unix(1000, 0), version: cellVersion}}
}

func (e *entrySource) oneIn(n int) bool { return e.rand.IntN(n) == 0 }

// entry returns one encoded.
func (e *entrySource) entry() []byte {
	e.now = e.now.Add(time.Second)
	if e.oneIn(10) && e.request > 2 {
		used := e.Size().Footprint.Disk
		e.cap = &pb.Footprint{Disk: uint64(drawOne(e.zkCell, 1<<30, 1<<30, used+500, used/2+1))}
	}
	b := &pb.Batch{Version: e.version, Time: StampOf(e.now), Age: uint64(e.now.UnixMilli()), Cap: e.cap}
	if e.oneIn(40) {
		b.SkipTo = e.Revision() + 100
	}
	e.scout(b, &pb.Batch{SkipTo: b.SkipTo})
	for e.Sessions.Len() > 0 && e.oneIn(3) {
		b.RemovedInterests = append(b.RemovedInterests, e.interests()...)
	}
	e.scout(b, &pb.Batch{RemovedInterests: b.RemovedInterests})
	for range e.rand.IntN(25) {
		c := e.command()
		b.Commands = append(b.Commands, c)
		e.sent = append(e.sent, c)
		if grant := e.scout(b, &pb.Batch{Commands: []*pb.Command{c}})[0].Reply.GetGrant(); grant != nil {
			e.grants = append(e.grants, grant)
		}
	}
	for e.Sessions.Len() > 0 && e.oneIn(3) {
		token := drawOne(e.zkCell, e.session().Token, latest(e.rand, e.sent).Session) // which may have ended
		b.AddedInterests = append(b.AddedInterests, &pb.Interest{Session: token, Name: e.name(), Number: 1})
	}
	e.scout(b, &pb.Batch{AddedInterests: b.AddedInterests})
	return pb.Encode(b)
}

func (e *entrySource) scout(whole, part *pb.Batch) []Outcome {
	part = proto.CloneOf(part)
	part.Version, part.Time, part.Age, part.Cap = whole.Version, whole.Time, whole.Age, whole.Cap
	return e.Apply(0, part)
}

func (e *entrySource) session() *Session { return e.Session(drawOne(e.zkCell, e.Sessions.tokens()...)) }

func (e *entrySource) name() string {
	path := drawOne(e.zkCell, e.path(), e.path(), testMount+"/a")
	return drawOne(e.zkCell, path, path, name.Listing(path))
}

// interests returns all of one session's.
func (e *entrySource) interests() (all []*pb.Interest) {
	sess := e.session()
	for _, of := range slices.Sorted(e.Interests.Names(sess)) {
		all = append(all, &pb.Interest{Session: sess.Token, Name: of, Number: 1})
	}
	return all
}

func latest[T any](dice *rand.Rand, all []T) T { return all[len(all)-1-dice.IntN(min(len(all), 4))] }

func (e *entrySource) command() *pb.Command {
	delayed := slices.Collect(e.Locks.Delayed(0))
	switch reap := e.Reap(clock.Instant(e.now.UnixNano()), e.now); {
	case e.Sessions.Len() < 8:
		return &pb.Command{Open: &pb.Open{Principal: principals[len(e.sent)%len(principals)], Nonce: e.request}}
	case e.request < 2:
		return e.setUp()
	case reap != nil && e.oneIn(10):
		return reap
	case len(delayed) > 0 && e.oneIn(5):
		return &pb.Command{EndDelay: delayed[0].Sequencer()}
	case e.oneIn(30):
		return latest(e.rand, e.sent)
	case e.oneIn(300):
		return &pb.Command{Evict: e.session().ID}
	case e.oneIn(40) && e.version >= TrimLanesVersion:
		return &pb.Command{TrimLanes: e.session().ID, TrimThrough: e.request}
	}
	e.request += 2
	sess := e.session()
	c := &pb.Command{Session: sess.Token, Request: e.request, NoNewLane: e.oneIn(20), BriefError: e.oneIn(20)}
	if e.oneIn(10) {
		c.Request -= 2*e.rand.Uint64N(min(e.request/2, 20)) + 1 // it has been overtaken
	}
	if c.Expire = e.oneIn(60); !c.Expire {
		c.Change = e.change(sess, c.Request)
		c.Change.Fingerprint = e.request
	}
	if c.Change.GetZk() == nil && c.Change != nil {
		c.Change.Lane = e.rand.Uint32N(4)
	}
	switch touches := slices.Clone(e.Touches(c)); {
	case e.oneIn(10):
	case e.oneIn(2):
		c.Invalidated = touches
	default:
		c.Invalidated = e.ToInvalidate(c, touches)
	}
	return c
}

// setUp lets everybody write, and then makes the mount.
func (e *entrySource) setUp() *pb.Command {
	e.request++
	c := &pb.Command{Session: e.Sessions.Slots()[0].Token, Request: e.request}
	c.Change = changeOf(&pb.Op{Kind: pb.Op_SET_ACL, Path: name.Root, Acl: &pb.ACL{Read: pb.Everyone, Write: pb.Everyone, Change: pb.Everyone}})
	if e.request == 2 {
		c.Change = &pb.Change{Zk: &pb.ZKCall{Mount: testMount, Attach: true}}
	}
	c.Invalidated = slices.Clone(e.Touches(c))
	return c
}

func (e *entrySource) change(sess *Session, request uint64) *pb.Change {
	claims := slices.Collect(sess.claims.from(0))
	switch n := e.rand.IntN(100); {
	case n < 2:
		return &pb.Change{Close: true}
	case n < 3 && sess.Admin():
		files := uint64(cmp.Or(e.Accounts.byName["alice"], &account{}).files)
		return &pb.Change{Quota: &pb.Quota{Principal: "alice", Files: drawOne(e.zkCell, 0, files+1, files+2)}}
	case n < 15:
		return &pb.Change{Acquire: &pb.Acquire{Path: e.path(), Shared: e.coin(), Wait: e.coin(), LockDelay: e.rand.Int64N(2), Create: e.coin()}}
	case n < 30 && len(claims) > 0:
		return &pb.Change{Release: claims[0].ID}
	case n < 20:
		return &pb.Change{Release: request + 2*e.rand.Uint64N(4), Cancel: true}
	case n < 45 && (sess.attachment() == 0 || e.oneIn(10)):
		return &pb.Change{Zk: &pb.ZKCall{Mount: testMount, Attach: true}}
	case n < 45:
		return &pb.Change{Zk: &pb.ZKCall{Mount: testMount, Attachment: sess.attachment(), Ops: zkrandom.Source{Rand: e.rand, TTL: 5000}.Run()}}
	case n < 50 && sess.Admin():
		open := &pb.ACL{Read: drawOne(e.zkCell, "x", pb.Everyone), Write: pb.Everyone, Change: pb.Everyone}
		return &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_SET_ACL, Path: drawOne(e.zkCell, name.Root, e.path()), Acl: open}}}}
	case n < 52 && e.version >= StagingVersion:
		op := drawOne(e.zkCell, &pb.Op{Kind: pb.Op_MKDIR, Stage: true}, &pb.Op{Kind: pb.Op_PUBLISH}, &pb.Op{Kind: pb.Op_PUBLISH})
		op.Path = "/b"
		return &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}, ImportNumber: 7}}
	}
	for {
		change := &pb.Change{Txn: &pb.Txn{}}
		for range drawOne(e.zkCell, 1, 1, 1, 2, 3) {
			change.Txn.Ops = append(change.Txn.Ops, e.op())
		}
		if (&pb.Request{Change: change}).Validate() == nil {
			return change
		}
	}
}

func (e *entrySource) op() *pb.Op {
	op := e.mixedOp()
	if _, isList := listName(op.Path); isList {
		op.Contents = []byte(drawOne(e.zkCell, "alice", "bob"))
		op.Path = drawOne(e.zkCell, op.Path, e.path(), e.path())
	}
	if op.Acl != nil {
		op.Acl.Write = drawOne(e.zkCell, pb.Everyone, pb.Everyone, "x")
		op.Acl.Change = pb.Everyone
	}
	op.Sequential = op.Sequential && e.oneIn(20)
	if n := e.tree.get(op.Path); n != nil && e.oneIn(5) {
		op.IfGeneration = new(n.generation)
	}
	if len(e.grants) > 0 && e.oneIn(5) {
		op.IfHeld = latest(e.rand, e.grants)
	}
	return op
}

// describeEntry returns all that can be seen of an entry's effects. It takes the revision before it, and the changes.
func describeEntry(s *State, since uint64, outcomes []Outcome) string {
	var text strings.Builder
	for _, out := range outcomes {
		fmt.Fprintln(&text, out.Redo, out.Touches, strconv.Quote(string(pb.Encode(cmp.Or(out.Reply, &pb.Reply{})))), out.Secret, out.Notice, len(out.Claims), out.KeptWriters, out.Unannounced, out.Published)
	}
	fmt.Fprintln(&text, s.Sum(), s.Size(), s.Damage(), auditAll(s))
	admin := &Session{role: pb.Principal_ADMIN, account: &account{}}
	_, _ = s.ChangedAfter(since)
	for _, record := range []*feedRecord{&s.feed, &s.zkEvents} {
		for r := range record.after(since, wholeTree, &s.corruption) {
			fmt.Fprintf(&text, "%q\n", []byte(r))
		}
	}
	fmt.Fprintln(&text, s.feed.rights.readersSet, s.zkRights.readersSet, s.zkRightsRevision(admin), s.feed.published.queue)
	for _, who := range principals {
		if a := s.Accounts.byName[who.Name]; a != nil {
			fmt.Fprintln(&text, a.fileUsage, a.footprints, a.authored, a.weight, a.logBytes)
		}
	}
	for _, dir := range append([]string{name.Root, testMount}, paths...) {
		if l := s.Lookup(name.Listing(dir)); l.IsDirListing() {
			changes, _, ok := s.recent.between(dir, 0, l.Version(), since, &s.corruption)
			a, _ := s.List(l, &pb.Read{}, true)
			fmt.Fprintln(&text, changes, ok, pb.Encode(a))
		}
	}
	for number := s.recent.added; number > s.recent.dropped && s.recent.at(number).revision > since; number-- {
		fmt.Fprintln(&text, s.recent.at(number).computeSeal(number))
	}
	changes := s.TakeChanges()
	for r := range changes.Records() {
		fmt.Fprintf(&text, "%q %q %t\n", r.Key, r.Value, r.Delete)
	}
	for _, event := range changes.Events.List {
		fmt.Fprintf(&text, "%q\n", pb.Encode(event))
	}
	s.Saved()
	return text.String()
}
