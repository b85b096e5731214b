package mutants

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/overlay"
)

var markerComment = regexp.MustCompile(`(?m)[ \t]+// mutant:(\S+)$`)

// A site is a line of source that has a marker.
type site struct {
	file, source string
	start, end   int // the line's offsets in source, with its newline
}

// sites returns every marked line of the product, by its marker's name.
var sites = sync.OnceValues(func() (map[string]site, error) {
	found := map[string]site{}
	return found, fs.WalkDir(os.DirFS(repository), ".", func(file string, entry fs.DirEntry, err error) error {
		if file == "lab" || file == ".git" && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || filepath.Ext(file) != ".go" {
			return err
		}
		source, err := os.ReadFile(filepath.Join(repository, file))
		return errors.Join(err, addSites(found, file, string(source)))
	})
})

func addSites(found map[string]site, file, source string) error {
	for _, at := range markerComment.FindAllStringSubmatchIndex(source, -1) {
		name := source[at[2]:at[3]]
		if other, ok := found[name]; ok {
			return fmt.Errorf("the marker %s is in %s, and again in %s", name, other.file, file)
		}
		found[name] = site{file, source, strings.LastIndex(source[:at[0]], "\n") + 1, at[1] + 1}
	}
	return nil
}

// statement returns the outermost statement that begins on the line, other than a block.
// Its positions are one more than its offsets.
func (s site) statement() (ast.Stmt, error) {
	file, err := parser.ParseFile(token.NewFileSet(), s.file, s.source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for node := range ast.Preorder(file) {
		_, isBlock := node.(*ast.BlockStmt)
		beginsHere := s.start < int(node.Pos()) && int(node.Pos()) <= s.end
		if statement, ok := node.(ast.Stmt); ok && beginsHere && !isBlock {
			return statement, nil
		}
	}
	return nil, errors.New("no statement begins on the marked line")
}

// replace returns a patch that puts text between two offsets, the first of which is on the line.
// What the patch matches includes the marker, so it occurs only once.
func (s site) replace(from, to int, text string) overlay.Patch {
	end := max(to, s.end)
	return overlay.Patch{File: s.file, Old: s.source[s.start:end], New: s.source[s.start:from] + text + s.source[to:end]}
}

func (s site) wrap(node ast.Node, before, after string) overlay.Patch {
	from, to := int(node.Pos())-1, int(node.End())-1
	return s.replace(from, to, before+s.source[from:to]+after)
}

// A mutation changes the code at a marker, wherever that is.
type mutation struct {
	marker string
	patch  func(site) (overlay.Patch, error)
}

// skip keeps the marked statement from running.
func skip(marker string) mutation {
	return mutation{marker, func(s site) (overlay.Patch, error) {
		statement, err := s.statement()
		if err != nil {
			return overlay.Patch{}, err
		}
		return s.wrap(statement, "if false { ", " }"), nil
	}}
}

// never makes the condition of the marked if or case false.
func never(marker string) mutation { return decide(marker, "false && (") }

// always makes the condition of the marked if or case true.
func always(marker string) mutation { return decide(marker, "true || (") }

func decide(marker, prefix string) mutation {
	return mutation{marker, func(s site) (overlay.Patch, error) {
		statement, err := s.statement()
		switch statement := statement.(type) {
		case *ast.IfStmt:
			return s.wrap(statement.Cond, prefix, ")"), nil
		case *ast.CaseClause:
			if len(statement.List) == 1 {
				return s.wrap(statement.List[0], prefix, ")"), nil
			}
		}
		return overlay.Patch{}, errors.Join(err, errors.New("the marked line must be an if, or a case with one condition"))
	}}
}

// edit replaces old, which must begin once on the marked line, and may run on past it.
func edit(marker, old, instead string) mutation {
	return mutation{marker, func(s site) (overlay.Patch, error) {
		end := s.end
		for range strings.Count(old, "\n") {
			end += strings.Index(s.source[end:], "\n") + 1
		}
		lines := markerComment.ReplaceAllString(s.source[s.start:end], "")
		if n := strings.Count(lines, old); n != 1 {
			return overlay.Patch{}, fmt.Errorf("the marked line has %q %d times, not once", old, n)
		}
		return s.replace(s.start, end, strings.Replace(lines, old, instead, 1)), nil
	}}
}

// editInFileOf is edit for a line that has no marker of its own, in a file that has one.
func editInFileOf(marker, old, instead string) mutation {
	return mutation{marker, func(s site) (overlay.Patch, error) {
		return overlay.Patch{File: s.file, Old: old, New: instead}, nil
	}}
}

// locate returns a mutation's line, and its patch there.
func locate(t *testing.T, m mutation) (site, overlay.Patch) {
	t.Helper()
	found, err := sites()
	if err != nil {
		t.Fatal(err)
	}
	s, ok := found[m.marker]
	if !ok {
		t.Fatalf("no line has the marker %s: put it where its rule is now kept", m.marker)
	}
	patch, err := m.patch(s)
	if err != nil {
		t.Fatalf("%s, in %s: %v", m.marker, s.file, err)
	}
	return s, patch
}

// overlayFlag returns the flag with which the go command makes the mutations. It is good until the test ends.
func overlayFlag(t *testing.T, mutations ...mutation) string {
	t.Helper()
	var patches []overlay.Patch
	for _, m := range mutations {
		_, patch := locate(t, m)
		patches = append(patches, patch)
	}
	return overlay.Flag(t, repository, patches...)
}

func TestEveryMarkerIsUsed(t *testing.T) {
	used := map[string]bool{}
	for _, m := range table {
		used[m.mutation.marker] = true
	}
	for _, w := range weaknesses {
		for _, m := range w.mutations {
			used[m.marker] = true
		}
	}
	found, err := sites()
	if err != nil {
		t.Fatal(err)
	}
	for marker, s := range found {
		if !used[marker] {
			t.Errorf("no mutant uses the marker %s, in %s", marker, s.file)
		}
	}
}

func TestMutationsFollowTheirMarker(t *testing.T) {
	for _, c := range []struct {
		mutation   mutation
		body, want string // want is empty if the mutation does not fit
	}{
		{skip("m"), "a()\na() // mutant:m\n", "a()\nif false { a() }\n"},
		{skip("m"), "a(1, // mutant:m\n2)\n", "if false { a(1,\n2) }\n"},
		{never("m"), "if x := a(); x || b { // mutant:m\n}\n", "if x := a(); false && (x || b) {\n}\n"},
		{always("m"), "switch {\ncase a: // why // mutant:m\n}\n", "switch {\ncase true || (a): // why\n}\n"},
		{edit("m", "a", "b"), "a()\na() // mutant:m\na()\n", "a()\nb()\na()\n"},
		{edit("m", "a()\nb", "c"), "a() // mutant:m\nb()\n", "c()\n"},
		{edit("m", "b", "c"), "a() // mutant:m\nb()\n", ""},
		{never("m"), "a() // mutant:m\n", ""},
	} {
		const head, tail = "package p\nfunc f() {\n", "}\n"
		found := map[string]site{}
		addSites(found, "p.go", head+c.body+tail)
		patch, err := c.mutation.patch(found["m"])
		if (err != nil) != (c.want == "") {
			t.Errorf("%q: the error is %v", c.body, err)
		}
		got := markerComment.ReplaceAllString(strings.Replace(c.body, patch.Old, patch.New, 1), "")
		if err == nil && got != c.want {
			t.Errorf("%q became %q, not %q", c.body, got, c.want)
		}
	}
}
