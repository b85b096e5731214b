// Package mirror keeps a subtree of one cell as a read-only copy in another, at the same path.
//
// Beside the copy is its record, a file that names the source's cell and the revision that the copy stands for. Runners
// compete for the record's lock. Each of a runner's transactions also writes the record, under that lock and on condition
// that nobody else has written it. So the record is always true of the copy, any runner can go on from it, and one write fences them all.
//
// Unless the record says Copying, the copy is the source as it was at that revision, without its ephemeral files.
package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A State says what a copy is.
type State string

// The states.
const (
	Copying   State = "copying"   // it is no one state of the source
	Following State = "following" // it is the source as of the record's revision
	Promoted  State = "promoted"  // it is the destination's own, and no runner will change it
)

// A Record is what the destination knows of its copy.
type Record struct {
	State    State  `json:"state"`
	Source   string `json:"source"` // the id of its cell
	Revision uint64 `json:"revision"`
	// LastingID is set if the source is a restored cell. Unlike Source, it is known to a later restore of an older backup.
	LastingID string `json:"lasting_id,omitempty"`
	// Confirmed is when the copy was last known to have all the source's changes, to within a second, by a runner's clock.
	Confirmed time.Time `json:"confirmed,omitzero"`
	// Digest is a sum over the nodes as the runners have left them. By it the next one finds what another has changed unnoticed.
	Digest uint64 `json:"digest,string"`

	// These are of its file, and zero if there is none.
	generation, aclGeneration uint64
	acl                       bastion.ACL
}

// RecordPath returns the path of a copy's record. It is outside the copy, which so has only what the source has.
func RecordPath(root string) string { return name.MirrorRecord(root) }

func checkRoot(root string) error {
	if err := pb.CheckPath(root); err != nil {
		return err
	}
	if root == name.Root || name.IsWithin(root, bastion.ListDir) {
		return pb.Errorf(pb.Code_INVALID, "each cell has its own %s, so %s cannot be mirrored; choose a subtree beside that", bastion.ListDir, root)
	}
	return pb.CheckPath(RecordPath(root)).Err()
}

// Status returns the record of a copy, or ErrNotFound.
func Status(ctx context.Context, c *bastion.Client, root string) (Record, error) {
	r, err := readRecord(ctx, c, root)
	if err == nil && r.State == "" {
		err = pb.Errorf(pb.Code_NOT_FOUND, "%s is not a mirror in this cell; 'bastion mirror run' makes one", root)
	}
	return r, err
}

// readRecord returns one with no state if no runner has yet claimed the path.
func readRecord(ctx context.Context, c *bastion.Client, root string) (Record, error) {
	if err := checkRoot(root); err != nil {
		return Record{}, err
	}
	f, err := c.Fetch(ctx, RecordPath(root))
	if errors.Is(err, bastion.ErrNotFound) {
		return Record{}, nil
	}
	r := Record{generation: f.Generation, aclGeneration: f.ACLGeneration, acl: f.ACL}
	if err != nil || f.Data == "" { // as the lock makes it
		return r, err
	}
	decoder := json.NewDecoder(strings.NewReader(f.Data))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&r) != nil || !slices.Contains([]State{Copying, Following, Promoted}, r.State) {
		return Record{}, pb.Errorf(pb.Code_INVALID, "%s is not the record of a mirror, or is a later release's", RecordPath(root))
	}
	return r, nil
}

// isFrom reports whether a server's cell is the copy's source, or has taken its place.
func (r Record) isFrom(cell *pb.Welcome) bool {
	return address.Identity(r.Source).IsIDOf(cell) || address.Identity(r.LastingID).IsIDOf(cell)
}

func (r *Record) setSource(cell *pb.Welcome) {
	r.Source, r.LastingID = pb.CellID(cell.CellId), ""
	if id := address.LastingID(cell); id != cell.CellId {
		r.LastingID = pb.CellID(id)
	}
}

// write returns the step that replaces the record as it was read or last written.
func (r Record) write(root string, guards ...bastion.WriteOption) bastion.Op {
	guards = append(guards, bastion.IfGeneration(r.generation), bastion.IfACLGeneration(r.aclGeneration)) // mutant:mirror-record
	return bastion.OpWrite(RecordPath(root), r.encode(), guards...)
}

func (r Record) encode() []byte {
	text, _ := json.Marshal(r) // it always encodes
	return append(text, '\n')
}

// PromoteOptions say what Promote is to do with a copy that it would otherwise refuse.
type PromoteOptions struct {
	Partial bool // take one that is Copying, or has been altered
	// These are for sequential files that this cell's new ones would sort before.
	RenameSequential, KeepSequential bool
	// Progress, unless it is nil, is called for each answer of the cell's.
	Progress func()
}

func (o PromoteOptions) progress() {
	if o.Progress != nil {
		o.Progress()
	}
}

func (o PromoteOptions) read(ctx context.Context, c *bastion.Client, root string) (bastion.Tree, error) {
	return c.ReadTree(ctx, root, bastion.WithoutContents(), bastion.WithProgress(func(int) { o.progress() }))
}

// Promote fences every runner of a copy, and then gives the copy's nodes the rights to write and change that its
// directory has. It refuses one that is Copying or altered, or whose queues would lose their order. If it fails it can be called again.
func Promote(ctx context.Context, c *bastion.Client, root string, o PromoteOptions) (Record, error) {
	r, err := Status(ctx, c, root)
	if err == nil && r.State == Following && !o.Partial {
		if r, err = checkDigest(ctx, c, root, o); errors.Is(err, errAltered) {
			err = pb.Errorf(pb.Code_CONFLICT, "%s has been changed since it was copied, and is no one state of its source; let a runner mend it, or give --partial to take it as it is", root)
		}
	}
	if err == nil && (r.State == Following || r.State == Copying && o.Partial) {
		_, _, err = surveyOrder(ctx, c, root, o) // mutant:mirror-order
	}
	if err == nil {
		r, err = fence(ctx, c, root, o.Partial)
	}
	if err != nil {
		return r, err
	}
	tree, items, err := surveyOrder(ctx, c, root, o) // a runner may have brought more
	if err == nil && len(items) > 0 {
		if err = renameItems(ctx, c, root, items, o.progress); err == nil {
			tree, err = o.read(ctx, c, root)
		}
	}
	if err == nil {
		err = makeWritable(ctx, c, root, tree, r.acl, o.progress)
	}
	if err != nil {
		return r, fmt.Errorf("no runner will change %s, but not all of it is writable; promote it again: %w", root, err)
	}
	return r, nil
}

// fence marks the record Promoted. A busy runner would win every race to write it, so it first sets the
// record's ACL, as it is. That needs no condition, and makes the runner's next transaction fail.
func fence(ctx context.Context, c *bastion.Client, root string, partial bool) (Record, error) {
	for {
		r, err := Status(ctx, c, root)
		if err == nil && r.State != Promoted && (partial || r.State != Copying) {
			if _, err = c.SetACL(ctx, RecordPath(root), r.acl); err == nil {
				r, err = Status(ctx, c, root)
			}
		}
		switch {
		case err != nil || r.State == Promoted:
			return r, err
		case r.State == Copying && !partial:
			return r, pb.Errorf(pb.Code_CONFLICT, "%s is being copied, and is no one state of its source; wait, or give --partial to take it as it is", root)
		}
		r.State = Promoted
		if _, err := c.Commit(ctx, r.write(root)); !errors.Is(err, bastion.ErrConflict) {
			return r, err
		}
	}
}

// makeWritable changes only the nodes that have the runners' ACL still, so that a second call undoes nobody's choice.
func makeWritable(ctx context.Context, c *bastion.Client, root string, tree bastion.Tree, readOnly bastion.ACL, progress func()) error {
	dir, _ := name.Split(root)
	above, err := c.Stat(ctx, dir)
	if err != nil {
		return err
	}
	writable := bastion.ACL{Read: readOnly.Read, Write: above.ACL.Write, Change: above.ACL.Change}
	if writable == readOnly {
		return nil
	}
	var ops []bastion.Op
	for path, f := range tree.All() {
		if f.ACL == readOnly {
			ops = append(ops, bastion.OpSetACL(path, writable))
		}
	}
	for some := range slices.Chunk(ops, pb.MaxOps) {
		if _, err := c.Commit(ctx, some...); err != nil {
			return err
		}
		progress()
	}
	return nil
}
