package sim

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// In a guarded seed the first client is an administrator, who keeps changing
// ACLs and lists, and the others are not. Who may read a name is then part of
// its history, so a revocation is held to the same instants as a write (A2).

// aclEvery is how many seeds there are to each that has ACLs.
const aclEvery = 3

var (
	principals = []string{"alice", "bob"}
	lists      = []string{"team", "crew"}

	errPermission = &pb.Error{Code: pb.Code_PERMISSION}
)

type acl struct{ read, write, change string }

func aclOf(a *pb.ACL) acl { return acl{a.GetRead(), a.GetWrite(), a.GetChange()} }

// A caller is a session, and whom the ACL names admit as its change begins.
type caller struct {
	session uint64
	name    string
	admits  func(aclName string) bool
}

func (m *model) caller(session uint64) caller {
	who, before := m.principals[session], m.files
	return caller{session, who.Name, func(aclName string) bool { return who.Role == pb.Principal_ADMIN || before.admit(aclName, who.Name) }}
}

func (fs files) admit(aclName, principal string) bool {
	members := strings.Fields(fs["/acl/"+aclName].contents)
	return aclName == "*" || slices.Contains(members, "*") || slices.Contains(members, principal)
}

// mayDo says whether an operation is allowed on a node that exists.
func (by caller) mayDo(op *pb.Op, f file) bool {
	switch op.Kind {
	case pb.Op_CHECK:
		return op.IfGeneration == nil && op.GetIfInstance() == 0 || by.admits(f.acl.read)
	case pb.Op_SET_ACL:
		return by.admits(f.acl.change)
	}
	return by.admits(f.acl.write) || op.Kind == pb.Op_DELETE && f.owner == by.session
}

// nearest returns the node at a path, or else the first above it.
func (fs files) nearest(p string) file {
	if f, exists := fs[p]; exists {
		return f
	}
	return fs.nearest(path.Dir(p))
}

// deniedTo returns the principals that may not read a node.
func (fs files) deniedTo(f file) []string {
	return slices.DeleteFunc(slices.Clone(principals), func(p string) bool { return fs.admit(f.acl.read, p) })
}

// viewWithACL adds to the view of a name those who may not have it.
func (m *model) viewWithACL(of string) view {
	v := m.files.view(of)
	if p, _ := name.Parse(of); v.version != 0 {
		v.denied = m.files.deniedTo(m.files[p])
	}
	return v
}

func (m *model) lockViewWithACL(p string) view {
	v := lockView(m.inspect(p))
	for _, c := range m.claims(func(c *modelClaim) bool { return c.asked.Path == p && c.number != 0 && m.isOpen(c.session) }) {
		v.held = append(v.held, c.number)
	}
	if v.version != 0 {
		v.denied = m.files.deniedTo(m.files.nearest(p))
	}
	return v
}

func (w *world) drawPrincipal(place int) *pb.Principal {
	if !w.settings.withACLs || place == 0 {
		return wire.Anonymous
	}
	return &pb.Principal{Name: pick(w.rng, principals...)}
}

func (c *client) isDenied(truth view) bool { return slices.Contains(truth.denied, c.who.Name) }

// given returns the test of an answer: it was true, and the client might have it (A1).
func (c *client) given(answer view) func(view) bool {
	return func(truth view) bool { return answer.matches(truth) && !c.isDenied(truth) }
}

// refused reports whether a read failed for want of a right, and holds that to the history.
func (c *client) refused(err error, name string, since uint64) bool {
	if !errors.Is(err, errPermission) {
		return false
	}
	c.reach(ReadRefused)
	c.ledger.explain(c, "A1", name, since, c.isDenied)
	return true
}

// changeACLsOrQuota mostly changes an ACL or a list.
func (c *client) changeACLsOrQuota(now clock.Instant) {
	switch c.rand.IntN(20) {
	case 0:
		c.setQuota(now)
	case 1:
		c.steal(pick(c.rng, c.clients...))
	default:
		c.changeAccess(now)
	}
}

// steal presents another's secret under a name of its own, and tries to close
// the session. If it could, the victim would lose a session that is safe (A4).
func (c *client) steal(victim *client) {
	p, secret := pick(c.rng, c.proxies...), victim.session.Secret()
	thief := pick(c.rng, &pb.Principal{Name: "mallory", Role: victim.who.Role}, &pb.Principal{Name: victim.who.Name, Role: pb.Principal_PROXY})
	c.dial(&p.process, func(near, far *end) {
		if near == nil || p.serves != c.world {
			near.abandon()
			return
		}
		c.reach(SecretStolen)
		near.receive, near.broken = func(clock.Instant, []byte) { near.hangUp() }, func(clock.Instant) {}
		p.accept(far, thief, secret, "")
		c.post(func(clock.Instant) {
			near.send(&pb.ClientFrame{Requests: []*pb.Request{{Id: 1 << 40, Change: &pb.Change{Close: true}}}}, false)
		})
	})
}

// changeAccess gives more often than it takes, or there would be little in caches to take.
func (c *client) changeAccess(now clock.Instant) {
	someName := func() string { return pick(c.rng, "*", "*", lists[0], lists[0], lists[0], lists[1], lists[1], "") }
	op := &pb.Op{Kind: pb.Op_WRITE, Path: "/acl/" + pick(c.rng, lists...), Parents: true}
	switch n := c.rand.IntN(12); {
	case n < 4 || c.ledger.model.files["/"].acl.write == "":
		op = &pb.Op{Kind: pb.Op_SET_ACL, Path: pick(c.rng, "/", c.somePath(), c.somePath())}
		op.Acl = &pb.ACL{Read: someName(), Write: someName(), Change: someName()}
	case n == 4:
		op.Kind = pb.Op_DELETE
	default:
		op.Contents = []byte(pick(c.rng, "alice\nbob", "alice\nbob", "*", "*", "alice", "bob"))
	}
	c.commit(now, &pb.Txn{Ops: []*pb.Op{op}})
	if c.chance(0.3) { // so that one is accepted before the other is applied
		c.changeAccess(now)
	}
}
