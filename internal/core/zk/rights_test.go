package zk_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

var modelPaths = []string{"/t", "/t/a", "/t/b", "/t/a/x", "/t/a/y", "/t/a/x/z"}

// A rightsModel is what the tree at /t should be, and who may read it. It makes each change in a cell too.
type rightsModel struct {
	*cell
	*rand.Rand
	nodes         map[string]*modelNode
	inTeam        bool
	step          int
	rightsChanges int
	events        []modelEvent
	diary         []string
}

type modelNode struct{ readers, data string }

// A modelEvent is one that has happened, with the watches that had a right to it.
type modelEvent struct {
	text    string
	step    int
	watches []modelWatch
	readers string // of its node
}

type modelWatch struct{ kind, path string }

func (m *rightsModel) note(what ...any) { m.diary = append(m.diary, fmt.Sprintln(what...)) }

func (m *rightsModel) fail(what ...any) {
	m.t.Helper()
	m.t.Fatal(strings.Join(m.diary[max(len(m.diary)-40, 0):], ""), fmt.Sprintln(what...))
}

func (m *rightsModel) isHidden(p string) bool {
	n := m.nodes[p]
	return n != nil && (n.readers == "" || n.readers == "team" && !m.inTeam)
}

func (m *rightsModel) isVisibleFrom(root, p string) bool {
	return name.IsWithin(p, root) && !m.isHidden(p) && (p == root || m.isVisibleFrom(root, path.Dir(p)))
}

func (m *rightsModel) subtree(root string) []string {
	return slices.DeleteFunc(slices.Clone(modelPaths), func(p string) bool { return m.nodes[p] == nil || !name.IsWithin(p, root) })
}

// happen takes a change to a node that is still, or already, in the model. Whether a node exists is no secret.
func (m *rightsModel) happen(kind, p string) {
	own := modelEvent{text: kind + " " + p, step: m.step, readers: m.nodes[p].readers}
	if !m.isHidden(p) {
		own.watches = append(own.watches, modelWatch{"persistent", p})
	}
	for _, root := range modelPaths {
		if kind != "children" && m.isVisibleFrom(root, p) {
			own.watches = append(own.watches, modelWatch{"recursive", root})
		}
	}
	m.note(own.text)
	m.events = append(m.events, own)
	if kind == "created" || kind == "deleted" {
		m.happen("children", path.Dir(p))
	}
}

func (m *rightsModel) changeSomething() {
	m.step++
	p := modelPaths[m.IntN(len(modelPaths))]
	switch choice := m.IntN(12); {
	case choice == 0:
		m.rightsChanges++
		m.inTeam = !m.inTeam
		m.note("in the team:", m.inTeam)
		m.commit(&pb.Op{Kind: pb.Op_WRITE, Path: "/acl/team", Parents: true, Contents: []byte(map[bool]string{true: "alice"}[m.inTeam])})
	case m.nodes[p] == nil && m.nodes[path.Dir(p)] != nil:
		m.multi(m.admin, making(p))
		m.nodes[p] = &modelNode{readers: m.nodes[path.Dir(p)].readers}
		m.happen("created", p)
	case m.nodes[p] == nil:
	case choice < 3:
		readers, paths := []string{"", "team", pb.Everyone, pb.Everyone}[m.IntN(4)], m.subtree(p)
		if choice == 1 {
			paths = paths[:1]
		}
		m.note("readers", paths, readers)
		m.rightsChanges++
		m.setReaders(readers, paths...)
		for _, each := range paths {
			m.nodes[each].readers = readers
		}
	case choice == 10 && p != "/t":
		m.remake(p)
	case choice == 11 && m.state.Version() < state.StagingVersion:
		m.importAndSetReaders(p, []string{"", "team", pb.Everyone, pb.Everyone}[m.IntN(4)])
	case choice < 6 && p != "/t" && len(m.subtree(p)) == 1:
		m.multi(m.admin, deleting(p))
		m.happen("deleted", p)
		delete(m.nodes, p)
	default:
		m.nodes[p].data = fmt.Sprint(m.step)
		m.multi(m.admin, writing(p, m.nodes[p].data))
		m.happen("changed", p)
	}
}

// remake deletes a subtree and makes it again, at the end of a long multi. It then has its parent's readers.
func (m *rightsModel) remake(root string) {
	var ops []*pb.ZKOp
	add := func(op *pb.ZKOp, kind string) {
		m.step++
		ops = append(ops, op)
		m.happen(kind, op.Path)
	}
	for range 8 {
		add(writing(root, ""), "changed")
	}
	paths := m.subtree(root)
	for _, p := range slices.Backward(paths) {
		add(deleting(p), "deleted")
		delete(m.nodes, p)
	}
	for _, p := range paths {
		m.nodes[p] = &modelNode{readers: m.nodes[path.Dir(p)].readers}
		add(making(p), "created")
	}
	m.multi(m.admin, ops...)
}

// importAndSetReaders does both in one commit.
func (m *rightsModel) importAndSetReaders(p, readers string) {
	m.nodes[p].data = fmt.Sprint(m.step)
	m.happen("changed", p)
	m.note("readers", p, readers)
	m.rightsChanges++
	m.nodes[p].readers = readers
	open := []*pb.ZKGrant{{Perms: pb.ZKPermAll, Scheme: "world", Id: "anyone"}}
	m.commit(
		&pb.Op{Kind: pb.Op_IMPORT_ZK, Path: zk.DefaultMount + p, Contents: pb.Encode(&pb.ZKImport{Mount: zk.DefaultMount, Data: []byte(m.nodes[p].data), Acl: open})},
		&pb.Op{Kind: pb.Op_SET_ACL, Path: zk.DefaultMount + p, Acl: &pb.ACL{Read: readers}})
}

// A modelMirror follows a feed of /t, and reads the tree again only when it is told to.
type modelMirror struct {
	revision uint64
	data     map[string]string
}

func (m *rightsModel) checkMirror(mirror *modelMirror) {
	feed := &pb.Feed{Path: zk.DefaultMount + "/t", Since: mirror.revision}
	if mirror.revision == 0 {
		feed.Scan = feed.Path
		mirror.data = map[string]string{}
	}
	page, _, err := m.state.Feed(m.state.Session(m.alice.token), feed, 0)
	equal(m.t, err.GetCode() == pb.Code_PERMISSION, m.isHidden("/t"))
	if mirror.revision = page.GetThrough(); err != nil {
		return
	}
	var all pb.FeedChanges
	equal(m.t, all.UnmarshalVT(slices.Concat(page.Changes, page.Nodes)), nil)
	for _, c := range all.Changes {
		if c.Kind == pb.FeedChange_DELETED {
			delete(mirror.data, c.Path)
		} else if c.Kind != pb.FeedChange_ACL_SET {
			mirror.data[c.Path] = string(c.Contents)
		}
	}
	want := map[string]string{}
	for p, n := range m.nodes {
		if m.isVisibleFrom("/t", p) {
			want[zk.DefaultMount+p] = n.data
		}
	}
	if !maps.Equal(mirror.data, want) {
		m.fail("the mirror has", mirror.data, "and not", want)
	}
}

// A modelWatcher acts as Java's client does. After a lost connection it only sets its watches again.
type modelWatcher struct {
	*rightsModel
	conn      *client
	watches   map[modelWatch]int  // with the step up to which each has had its events
	blind     map[modelWatch]bool // those that had no right when they were last set
	repliedAt int                 // the step of the last reply
}

func (w modelWatch) isPersistent() bool { return w.kind == "persistent" || w.kind == "recursive" }

// owed returns the events that a watch has yet to be given.
func (w *modelWatcher) owed(watch modelWatch) (events []modelEvent) {
	kinds := map[string]string{"data": "changed deleted", "absent": "created changed deleted", "children": "children deleted"}[watch.kind]
	for _, e := range w.events {
		kind, p, _ := strings.Cut(e.text, " ")
		if e.step > w.watches[watch] && (slices.Contains(e.watches, watch) || p == watch.path && strings.Contains(kinds, kind)) {
			events = append(events, e)
		}
	}
	return events
}

func (w *modelWatcher) takeEvent(text string) {
	kind, p, _ := strings.Cut(text, " ")
	isTrue := false
	for watch := range w.watches {
		owed := w.owed(watch)
		switch {
		case watch.isPersistent():
			if len(owed) > 0 && owed[0].text == text {
				isTrue = true
				w.watches[watch] = owed[0].step
			} else if watch == (modelWatch{"persistent", p}) {
				isTrue = w.takeEventOfTheTeam(text)
			}
		case watch.path == p && (kind == "deleted" || (kind == "children") == (watch.kind == "children")):
			// A node that has been replaced counts as changed, as it does on ZooKeeper.
			isTrue = isTrue || len(owed) > 0 && (kind != "deleted" || slices.ContainsFunc(owed, func(e modelEvent) bool { return e.text == text }))
			delete(w.watches, watch)
		}
	}
	if !isTrue {
		w.fail("it did not happen, or may not be seen:", text)
	}
}

// takeEventOfTheTeam reports whether one has happened since the last reply, to a node of the team's, before
// the principal joined that. Its right is judged by the lists as they are when the event is sent.
func (w *modelWatcher) takeEventOfTheTeam(text string) bool {
	i := slices.IndexFunc(w.events, func(e modelEvent) bool {
		wasHidden := e.readers == "team" && len(e.watches) == 0
		return e.step > w.repliedAt && e.text == text && wasHidden
	})
	if i >= 0 {
		w.events[i].readers = "" // it may be given only once
	}
	return i >= 0 && w.inTeam
}

func (w *modelWatcher) reconnect() {
	w.front.Disconnect(w.conn.id)
	w.conn = w.resume(w.conn.seen)
	paths := map[string][]string{}
	for watch := range w.watches {
		paths[watch.kind] = append(paths[watch.kind], watch.path)
		if watch.isPersistent() || watch.kind == "absent" && w.nodes[watch.path] == nil {
			w.watches[watch] = w.step
		}
		w.blind[watch] = w.isHidden(watch.path)
	}
	w.ask(fields{jute.OpSetWatches2, w.conn.seen, paths["data"], paths["absent"], paths["children"], paths["persistent"], paths["recursive"]})
}

// ask returns the last word of the reply, or "" if the connection is lost.
func (w *modelWatcher) ask(request fields) (result string) {
	c := w.conn
	c.ask(request)
	w.answerAll(c)
	heard := c.heard
	c.heard = nil
	w.note("  asked", request, "and heard", heard)
	for _, text := range heard {
		switch words := strings.Fields(text); {
		case text == "hangup" && w.rightsChanges == 0 && !slices.Contains(slices.Collect(maps.Values(w.blind)), true):
			w.fail("no right has changed since the last hangup")
		case text == "hangup":
			w.rightsChanges = 0
			w.reconnect()
			return ""
		case text[0] != '#':
			w.takeEvent(text)
		default:
			result = words[2]
			w.repliedAt = w.step
			w.checkNothingIsOwed()
		}
	}
	if result == "" {
		w.fail("there is no reply")
	}
	return result
}

func (w *modelWatcher) checkNothingIsOwed() {
	for watch := range w.watches {
		nearest := watch.path
		for w.nodes[nearest] == nil {
			nearest = path.Dir(nearest)
		}
		cameAndWent := watch.kind == "absent" && nearest != watch.path
		isThere := nearest == watch.path
		mayWait := isThere && w.isHidden(nearest) || cameAndWent
		if owed := w.owed(watch); len(owed) > 0 && (watch.isPersistent() || !mayWait) {
			w.fail("a reply came while", watch, "was owed", owed)
		}
	}
}

// watchSomething sets a watch if there is none, and otherwise only asks for a reply.
func (w *modelWatcher) watchSomething() {
	if len(w.watches) > 0 {
		w.ask(fields{jute.OpExists, "/t", false})
		return
	}
	p := modelPaths[w.IntN(len(modelPaths))]
	choice := min(w.IntN(16), 2+w.IntN(2))
	watch := modelWatch{[]string{"persistent", "recursive", "data", "children"}[choice], p}
	result := w.ask([]fields{{jute.OpAddWatch, p, 0}, {jute.OpAddWatch, p, 1}, {jute.OpExists, p, true}, {jute.OpGetChildren, p, true}}[choice])
	if result == "" {
		return
	}
	if (result == "-102") != (w.isHidden(p) && watch.kind != "persistent") {
		w.fail("setting", watch, "gave", result)
	}
	if result == "-101" && watch.kind == "data" {
		watch.kind = "absent"
	} else if result[0] == '-' {
		return
	}
	w.watches[watch] = w.step
	clear(w.blind)
	w.blind[watch] = w.isHidden(p)
}

// The tenant never has the right to the mount's root.
func TestFeedsAndWatchesUnderRandomChangesOfRights(t *testing.T) {
	changeRightsAtRandom(t, state.StagingVersion-1) // where an import can replace a node
	changeRightsAtRandom(t, version.Cell.Newest)
}

func changeRightsAtRandom(t *testing.T, cellVersion uint32) {
	for seed := range uint64(1500) {
		m := &rightsModel{cell: newCellAt(t, cellVersion), Rand: rand.New(rand.NewPCG(seed, 0)), nodes: map[string]*modelNode{"/t": {readers: pb.Everyone}}}
		m.multi(m.admin, making("/t"))
		m.setReaders("", "")
		watcher := &modelWatcher{rightsModel: m, conn: m.open(named("alice")), watches: map[modelWatch]int{}, blind: map[modelWatch]bool{}}
		var mirror modelMirror
		for range 60 {
			for range 1 + m.IntN(3) {
				m.changeSomething()
			}
			m.checkMirror(&mirror)
			if seed >= 1000 && m.IntN(3) == 0 { // before it has heard of those changes
				watcher.reconnect()
			}
			watcher.watchSomething()
		}
	}
}

func TestARightThatIsGivenDisturbsNoWatchOfAnotherNode(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/leader"), making("/other"))
	c := z.open(named("alice"))
	for _, readers := range []string{"", "team", pb.Everyone} {
		z.setReaders(readers, "/other")
		c.ask(get("/leader", true))
		z.answerPoll(c)
		z.answerRead(c)
		c.expect(fmt.Sprintf("#%d at %d", c.xid, z.state.ZKRevision()))
		z.commit(&pb.Op{Kind: pb.Op_WRITE, Path: "/acl/team", Parents: true, Contents: []byte("alice")})
	}
}

func TestABlindWatchOfAnIdleClientFiresWhenItsNodeHasGone(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/lock"), making("/lock/holder"))
	z.setReaders("", "/lock", "/lock/holder")
	c := z.move(z.state.ZKRevision(), "/lock/holder")
	z.multi(z.admin, deleting("/lock/holder"))
	c.ask(ping)
	z.answerAll(c)
	c.expect("pong", "deleted /lock/holder")
}

func TestAChangeToAListDisconnectsOnlyTheWatchersThatItConcerns(t *testing.T) {
	for _, each := range []struct {
		watch      fields
		list, want string
	}{
		{get("/open", true), "team", "changed /open"},
		{fields{jute.OpAddWatch, "/open", 0}, "team", "changed /open"},
		{fields{jute.OpExists, "/new", true}, "team", "created /new"},
		{fields{jute.OpAddWatch, "/open", 1}, "unrelated", "changed /open"},
		{get("/closed", true), "team", "hangup"},
	} {
		z := newCell(t)
		setList := func(members string) {
			z.commit(&pb.Op{Kind: pb.Op_WRITE, Path: "/acl/" + each.list, Parents: true, Contents: []byte(members)})
		}
		setList("alice")
		z.multi(z.admin, making("/open"), making("/closed"))
		z.setReaders("team", "/closed")
		c := z.resume(0)
		z.do(c, each.watch)
		for _, members := range []string{"", "alice"} {
			setList(members)
			z.answerAll(c)
		}
		z.multi(z.admin, writing("/open", "x"), making("/new"))
		z.answerAll(c)
		c.expect(each.want)
	}
}

func TestAWatcherIsDisconnectedIfItsRightReturnsBeforeItsNodeIsReadAgain(t *testing.T) {
	z := newCell(t)
	z.setTeam("alice")
	z.multi(z.admin, making("/a"))
	z.setReaders("team", "/a")
	c := z.move(z.state.ZKRevision(), "/a")
	z.setTeam("")
	z.multi(z.admin, writing("/a", "unseen"))
	z.answerPoll(c)
	z.setTeam("alice")
	z.answerAll(c)
	c.expect("hangup")
}
