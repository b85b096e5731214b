package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// Some seeds have one more directory, the group, whose members keep coming and going. Its
// listing is held to the model like any other answer, after the client has made the changes.

const (
	groupChance = 0.35
	groupDir    = "/g"

	// The group has founders that stay, and others that come and go among them.
	groupFounders = 8
	groupVisitors = 4

	// smallPage is the bytes of a change to every visitor. The group then takes two or three pages.
	smallPage = 4 * groupVisitors
)

// isPaged picks some of the seeds that have the group, to send listings in small pages.
func (s settings) isPaged() bool { return s.withGroup && s.clients%2 == 1 }

func (c *client) listGroup(now clock.Instant) { c.readName(now, name.Listing(groupDir)) }

// changeGroup founds the group, or changes one or two of its visitors. One may come back as another kind of node.
func (c *client) changeGroup(now clock.Instant) {
	txn, files := &pb.Txn{}, c.ledger.model.files
	if _, founded := files[groupDir]; !founded {
		for i := range groupFounders {
			txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint(groupDir, "/", i), Parents: true})
		}
		c.commit(now, txn)
		return
	}
	for _, i := range c.rand.Perm(groupVisitors)[:1+c.rand.IntN(2)] {
		path := fmt.Sprint(groupDir, "/", 2*i, "v")
		_, present := files[path]
		if present {
			txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_DELETE, Path: path})
		}
		if kind := pick(c.rng, pb.Op_CREATE, pb.Op_CREATE, pb.Op_MKDIR); !present || c.chance(0.3) {
			txn.Ops = append(txn.Ops, &pb.Op{Kind: kind, Path: path, Ephemeral: kind == pb.Op_CREATE && c.chance(c.ephemeralChance)})
		}
	}
	c.commit(now, txn)
}

// checkChanges sees that changes to the group name only entries of the two versions that the client was allowed to read (A1).
func (c *client) checkChanges(a *pb.Answer) {
	c.reach(ListingChanged)
	if len(a.Listing.Page) > 0 && len(a.Listing.Changes) > 0 {
		c.reach(ChangedBetweenPages)
	}
	group := name.Listing(groupDir)
	if a.IsAltered(group) {
		return // it is of another name
	}
	readable := func(version uint64) []string {
		history := c.ledger.history[group]
		at := slices.IndexFunc(history, func(p period) bool { return p.version == version && !c.isDenied(p.view) })
		if at < 0 {
			c.fail("A1", "%s is sent changes to or from version %d of the group, which it could never read", c.name, version)
		}
		return strings.Fields(history[at].body)
	}
	before, after := readable(a.Listing.Since), readable(a.Version)
	changes, _ := listing.Parse(a.Listing.Changes)
	for e := range changes.All() {
		text := strings.TrimSpace(entryText(e.Name, e.Dir, e.Ephemeral))
		isKnown := slices.Contains(after, text)
		if e.Gone {
			c.reach(ChildGone)
			isKnown = slices.ContainsFunc(before, func(old string) bool { return strings.TrimRight(old, "/*") == e.Name })
		}
		if !isKnown {
			c.fail("A1", "%s is told of %v between versions %d and %d of the group", c.name, e, a.Listing.Since, a.Version)
		}
	}
}
