package transfer

// Sequential files are the items of queues. One that is absent may have yet to be imported, or may have been
// finished, and must not be served again. So they are imported in order, and each transaction also notes in a file
// how many have been. A later run goes on from there. The note is deleted once all else is known to be written.
//
// The note is made before any item, so that each transaction with items is guarded by one of its generations.
// Its absence would be no guard against a late one, since that holds again once another run has finished.
// A run with another root has another note: rivals.go keeps those apart.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"path"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// An itemPlanner is a planner that imports no item twice.
type itemPlanner struct {
	*planner
	noteName       string
	note           string // its path, or "" while there is none
	noteGeneration *uint64
	noteWrite      *pb.Op // the latest
	imported       int    // by earlier runs
	passed         tally
	firstNote      string          // until it has made an item
	copiedNotes    map[string]bool // the export's own, which are another cell's
	claim          claim
	needsNote      bool   // it has an item to make, and makeNoteBefore has yet to try
	checkedDir     string // by checkNoRival, the last time
}

// A tally stands for the first items of an export.
type tally struct {
	count int
	paths hash.Hash
}

// A note that counts no items has the hash of all of its export's, so that no other takes it for its own.
// Earlier releases left the hash of none, which any export with items may take.
var (
	unnamedNote    = (&tally{paths: sha256.New()}).note()
	noneMade, _, _ = strings.Cut(unnamedNote, "(")
)

func (t *tally) add(path string) {
	t.count++
	fmt.Fprintln(t.paths, path)
}

func (t *tally) note() string {
	return fmt.Sprintf("An unfinished 'bastion import' has made %d sequential files (%x).\n", t.count, t.paths.Sum(nil))
}

const notePrefix = "~import-"

func noteName(root string) string { return fmt.Sprintf(notePrefix+"%.4x", sha256.Sum256([]byte(root))) }

// findNote returns zeros if there is none.
func (d *Destination) findNote() (notePath string, note bastion.File) {
	wanted := noteName(d.Root)
	for at, f := range d.Tree.All() {
		if path.Base(at) == wanted {
			notePath = at
			note = f
		}
	}
	return notePath, note
}

// resume finds how far any earlier run has come.
func (p *planner) resume(nodes []line) (*itemPlanner, error) {
	ip := &itemPlanner{planner: p, passed: tally{paths: sha256.New()}}
	ip.noteName = noteName(p.Root)
	ip.copiedNotes = map[string]bool{}
	ip.claim = claim{items: map[string]bool{}, rivalRoots: map[string]string{}}
	all := tally{paths: sha256.New()}
	for _, l := range nodes {
		if strings.HasPrefix(path.Base(l.Path), notePrefix) {
			ip.copiedNotes[l.Path] = true
		}
		if l.isItem {
			all.add(l.Path)
			_, exists := p.Tree.Get(l.Path)
			ip.needsNote = ip.needsNote || !exists
		}
	}
	ip.firstNote = (&tally{paths: all.paths}).note()
	var note bastion.File
	ip.note, note = p.findNote()
	if ip.note == "" {
		return ip, p.checkNoneFinished(nodes)
	}
	ip.noteGeneration = &note.Generation
	switch {
	case all.count > 0 && (note.Data == ip.firstNote || note.Data == unnamedNote):
		if ip.needsNote {
			ip.claim.madeAt = note.Instance
			p.foundNote = &Batch{Ops: []*pb.Op{{Path: ip.note, Contents: []byte(note.Data)}}, claim: &ip.claim, revision: note.Generation}
			ip.noteGeneration = &p.foundNote.revision
		}
		return ip, p.checkNoneFinished(nodes)
	case strings.HasPrefix(note.Data, noneMade) && !ip.needsNote:
		ip.note = "" // it is another export's, so finish must leave it
		return ip, nil
	}
	earlier := tally{paths: sha256.New()}
	var removal error
	for _, l := range nodes {
		if !l.isItem {
			continue
		}
		if dir := path.Dir(l.Path); removal == nil && p.wasRemovedSince(dir, note.Generation) {
			removal = pb.Errorf(pb.Code_CONFLICT, "%s has been removed since an unfinished import made sequential files in it, so they may not have been served; "+
				"to import them all again, delete %s", dir, ip.note)
		}
		if earlier.add(l.Path); earlier.note() == note.Data {
			ip.imported = earlier.count
			return ip, removal
		}
	}
	return nil, pb.Errorf(pb.Code_CONFLICT, "%s shows that an import of other sequential files has not finished; run that again first, with the same export and flags. "+
		"If you delete that file instead, items that were finished meanwhile can be served again", ip.note)
}

func (p *planner) wasRemovedSince(dir string, revision uint64) bool {
	f, exists := p.Tree.Get(dir)
	return !exists && !p.Tree.IsUnreadable(dir) || f.Instance > revision
}

// checkNoneFinished refuses an item that is absent though a later one is there, for it must have been there too.
func (p *planner) checkNoneFinished(nodes []line) error {
	absent := map[string]string{} // an item of each sequence
	for _, l := range nodes {
		prefix := sequentialEnd.ReplaceAllString(l.Path, "")
		switch _, exists := p.Tree.Get(l.Path); {
		case !l.isItem, p.Tree.IsUnreadable(l.Path):
		case !exists:
			absent[prefix] = l.Path
		case absent[prefix] != "":
			return pb.Errorf(pb.Code_CONFLICT, "the sequential file %s has gone though later ones of the export are there, so a queue would serve it twice; "+
				"take the finished ones out of the export, or import to another path", absent[prefix])
		}
	}
	return nil
}

func (p *itemPlanner) put(l line) error {
	if !l.isItem {
		if path.Base(l.Path) == p.noteName { // another cell's
			return nil
		}
		if err := p.makeNoteBefore(l); err != nil {
			return err
		}
		return p.planner.put(l)
	}
	p.passed.add(l.Path)
	if _, exists := p.Tree.Get(l.Path); exists {
		return p.planner.put(l)
	}
	if p.passed.count <= p.imported {
		return nil
	}
	p.claim.items[l.Path] = true
	if err := p.checkNoRival(path.Dir(l.Path)); err != nil {
		return err
	}
	if p.note == "" {
		if err := p.makeNote(path.Dir(l.Path)); err != nil {
			return err
		}
	}
	if err := p.planner.put(l); err != nil {
		return err
	}
	if b := p.batches[len(p.batches)-1]; p.noteGeneration != &b.revision {
		p.noteWrite = &pb.Op{Kind: pb.Op_WRITE, Path: p.note, IfGeneration: p.noteGeneration}
		p.noteGeneration = &b.revision
		b.Ops = append(b.Ops, p.noteWrite)
	}
	p.noteWrite.Contents = []byte(p.passed.note())
	return nil
}

// makeNoteBefore makes the note before the first node below the root, if the importer may write there. Until then no other run stops this one.
func (p *itemPlanner) makeNoteBefore(l line) error {
	isFirst := p.needsNote && p.note == ""
	if !isFirst || l.Path == p.Root || l.isList() {
		return nil
	}
	p.needsNote = false
	if err := p.makeNote(p.Root); !errors.Is(err, bastion.ErrPermission) {
		return err
	}
	return nil
}

// makeNote does so in a transaction of its own, and begins the next.
func (p *itemPlanner) makeNote(dir string) error {
	if _, err := p.directory(dir); err != nil {
		return err
	}
	if err := p.placeNote(dir); err != nil {
		return err
	}
	op := &pb.Op{Kind: pb.Op_WRITE, Path: p.note, Contents: []byte(p.firstNote), IfGeneration: new(uint64)}
	b := &Batch{Ops: []*pb.Op{op}, newNodes: 1, newBytes: len(p.firstNote), goesAlone: true, claim: &p.claim}
	p.noteGeneration = &b.revision
	p.batches = append(p.batches, b, &Batch{})
	return nil
}

// placeNote chooses the highest directory that the importer may write, from the root down to the given one.
func (p *itemPlanner) placeNote(dir string) error {
	if dir != p.Root {
		if err := p.placeNote(path.Dir(dir)); !errors.Is(err, bastion.ErrPermission) {
			return err
		}
	}
	note := path.Join(dir, p.noteName)
	if err := p.permit(p.at(dir), []*pb.Op{{Kind: pb.Op_WRITE, Path: note}}); err != nil {
		return err
	}
	p.note = note
	return nil
}

// finish deletes the note in a transaction of its own, so that it outlasts any doubt about the others.
func (p *itemPlanner) finish() {
	if p.note != "" {
		p.batches = append(p.batches, &Batch{Ops: []*pb.Op{{Kind: pb.Op_DELETE, Path: p.note, IfGeneration: p.noteGeneration}}, goesAlone: true, onlyTidies: true})
	}
}
