// Package transfer exports a subtree as text, and imports that.
//
// An export is JSON lines: a header, the nodes in order of path, and an end, without which it has been cut short.
package transfer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
)

const (
	format  = 1
	maxLine = 8 * bastion.MaxFileSize // a byte may take six in JSON
)

type header struct {
	Format   int    `json:"bastion_export"`
	Path     string `json:"path"`
	Revision uint64 `json:"revision,string"`

	SequentialFrom uint64 `json:"sequential_from,string,omitempty"` // a name that ends with a lower number is an ordinary one
}

// A line is a node, or the end.
type line struct {
	Path   string  `json:"path,omitempty"`
	Dir    bool    `json:"dir,omitempty"`
	Value  *string `json:"value,omitempty"`
	Binary []byte  `json:"value_base64,omitempty"`
	ACL    *acl    `json:"acl,omitempty"` // of the root, and of each node whose ACL is not its directory's
	End    bool    `json:"end,omitempty"`

	isItem    bool // it is a sequential file; see Plan
	isImplied bool // it is a directory that the export needs, and lacks
}

type acl struct {
	Read   string `json:"read"`
	Write  string `json:"write"`
	Change string `json:"change"`
}

func (a acl) String() string {
	return fmt.Sprintf("read '%s', write '%s', change '%s'", a.Read, a.Write, a.Change)
}

func (l *line) contents() string {
	if l.Value != nil {
		return *l.Value
	}
	return string(l.Binary)
}

// Check refuses a tree with any of ZooKeeper's nodes. An import could not make those again, and would drop their ACLs.
func Check(ctx context.Context, c *bastion.Client, root string, tree bastion.Tree) error {
	for mount := range filesWithChildren(tree) {
		return fmt.Errorf("%s is a tree of ZooKeeper's nodes, which cannot be exported; export what is beside it, or use 'bastion backup'", mount)
	}
	if top, _ := tree.Get(root); top.Dir {
		return nil
	}
	switch _, err := c.List(ctx, root); { // no other file can be listed
	case err == nil:
		return fmt.Errorf("%s is a ZooKeeper node, which cannot be exported; use 'bastion get'", root)
	case errors.Is(err, bastion.ErrNotDir):
		return nil
	default:
		return err
	}
}

// filesWithChildren yields each of them, which are ZooKeeper's nodes, once for each child.
func filesWithChildren(tree bastion.Tree) iter.Seq[string] {
	return func(yield func(string) bool) {
		for path := range tree.All() {
			dir, _ := name.Split(path)
			if parent, ok := tree.Get(dir); ok && !parent.Dir && !yield(dir) {
				return
			}
		}
	}
}

// Write exports a tree, but for its ephemeral files. It returns how many those are.
func Write(to io.Writer, root string, tree bastion.Tree) (leftOut int, _ error) {
	out := bufio.NewWriter(to)
	lines := json.NewEncoder(out)
	lines.SetEscapeHTML(false)
	_ = lines.Encode(header{format, root, tree.Revision, sequentialFrom(tree)}) // Flush returns the first error
	for path, f := range tree.All() {
		l := line{Path: path, Dir: f.Dir}
		switch {
		case f.Ephemeral:
			leftOut++
			continue
		case f.Dir:
		case utf8.ValidString(f.Data):
			l.Value = &f.Data
		default:
			l.Binary = f.Bytes()
		}
		dir, _ := name.Split(path)
		if parent, _ := tree.Get(dir); path == root || parent.ACL != f.ACL {
			l.ACL = (*acl)(&f.ACL)
		}
		_ = lines.Encode(l)
	}
	_ = lines.Encode(line{End: true})
	return leftOut, out.Flush()
}

// An Export has been read whole, and found sound.
type Export struct {
	root     string
	revision uint64
	nodes    []line // in order of path
	ended    bool

	sequentialFrom uint64 // as in a header
}

// Read takes what Write wrote, perhaps after it was edited.
func Read(from io.Reader) (*Export, error) {
	lines := bufio.NewScanner(from)
	lines.Buffer(nil, maxLine)
	e, number := &Export{}, 1
	for ; lines.Scan(); number++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if err := e.take(text); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
	switch {
	case lines.Err() != nil:
		return nil, fmt.Errorf("line %d: %w", number, lines.Err())
	case e.root == "":
		return nil, errors.New("it is empty, as after an export that failed")
	case !e.ended:
		return nil, errors.New(`it has been cut short: its last line must be {"end":true}`)
	}
	slices.SortFunc(e.nodes, func(a, b line) int { return strings.Compare(a.Path, b.Path) })
	e.fillACLs()
	return e, e.checkShape()
}

// fillACLs gives each node that has no ACL that of the nearest directory above it.
// Only an edited export leaves some with none, and an import sets no ACL of theirs.
func (e *Export) fillACLs() {
	dirs := map[string]*acl{bastion.ListDir: nil} // which inherits nothing, if it is left out
	for i := range e.nodes {
		l := &e.nodes[i]
		for dir, isFound := l.Path, l.ACL != nil; !isFound && dir != name.Root; {
			dir, _ = name.Split(dir)
			l.ACL, isFound = dirs[dir]
		}
		if l.Dir {
			dirs[l.Path] = l.ACL
		}
	}
}

func (e *Export) take(text []byte) error {
	switch {
	case len(text) == 0:
		return nil
	case !utf8.Valid(text):
		return errors.New("it is not UTF-8; if it was saved as UTF-16 or Latin-1, convert it")
	case e.ended:
		return errors.New("it comes after the end; import one export at a time")
	case e.root == "":
		return e.takeHeader(text)
	}
	var l line
	fields := json.NewDecoder(bytes.NewReader(text))
	fields.DisallowUnknownFields() // a misspelt "value" would otherwise be lost
	switch err := fields.Decode(&l); {
	case err != nil:
		return fmt.Errorf("it is not a node, or has been cut short: %w", err)
	case fields.InputOffset() < int64(len(text)):
		return errors.New("it has more than one node")
	case l.End && l.Path == "":
		e.ended = true
		return nil
	}
	e.nodes = append(e.nodes, l)
	return l.check(e.root)
}

func (e *Export) takeHeader(text []byte) error {
	var h header
	switch err := json.Unmarshal(text, &h); {
	case err != nil || h.Format == 0:
		return errors.New("it is not the first line of what 'bastion export' prints; for a backup, use 'bastion restore'")
	case h.Format != format:
		return fmt.Errorf("the export is of format %d, which needs a newer bastion", h.Format)
	}
	e.root, e.revision = h.Path, h.Revision
	e.sequentialFrom = h.SequentialFrom
	return name.Check(h.Path)
}

func (l *line) check(root string) error {
	switch hasValue := l.Value != nil || l.Binary != nil; {
	case !name.IsWithin(l.Path, root):
		return fmt.Errorf("%.100q is not within %s, which was exported", l.Path, root)
	case l.Dir == hasValue, l.Value != nil && l.Binary != nil:
		return fmt.Errorf("%.100q must have exactly one of dir, value and value_base64", l.Path)
	case len(l.contents()) > bastion.MaxFileSize:
		return fmt.Errorf("%.100q is over the limit of %d bytes for a file", l.Path, bastion.MaxFileSize)
	}
	return name.Check(l.Path)
}

func (e *Export) checkShape() error {
	isDir := make(map[string]bool, len(e.nodes))
	for _, l := range e.nodes {
		if _, seen := isDir[l.Path]; seen {
			return fmt.Errorf("it has %s twice", l.Path)
		}
		parent, _ := name.Split(l.Path)
		if dir, seen := isDir[parent]; seen && !dir {
			return fmt.Errorf("it has %s inside a file", l.Path)
		}
		isDir[l.Path] = l.Dir
	}
	return nil
}
