package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A proxy sends a listing as edits only if it is long. So some seeds have one more directory,
// the group, whose members keep coming and going. Its listing is held to the model like any
// other answer, after the client has applied the edits.

const (
	groupChance = 0.35
	groupDir    = "/g"

	// The group has founders that stay, so that it is long enough, and others that come and go among them.
	groupFounders = 8
	groupVisitors = 4
)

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

// checkEdits sees that edits tell a client of no entry but those in the version that it was allowed to read (A1).
func (c *client) checkEdits(a *pb.Answer) {
	c.reach(ListingEdited)
	history := c.ledger.history[name.Listing(groupDir)]
	at := slices.IndexFunc(history, func(p period) bool { return p.version == a.Version })
	if at < 0 {
		c.fail("P4", "%s is sent edits to version %d of the group, which it never had", c.name, a.Version)
	}
	for _, edit := range a.Edits {
		for _, e := range edit.Insert {
			if e.Name == "" {
				c.reach(EditBlanked)
			} else if !strings.Contains(history[at].body, entryText(e.Name, e.Dir, e.Ephemeral)) {
				c.fail("A1", "%s is told of %v, which is not in version %d of the group", c.name, e, a.Version)
			}
		}
	}
}
