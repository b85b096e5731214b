package mutants

// To compile each mutant apart takes ten seconds and tens of megabytes. So all that change only the body of one function
// share a program. It has a broken copy of that function for each, which is called instead if the environment names the mutant.

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/overlay"
)

const (
	switchVariable = "LAB_MUTANT"
	noMutant       = -1
)

// A switchedFile is a file of the product, and what is added to it.
type switchedFile struct {
	source   string
	tree     *ast.File
	branches map[int]string // by the offsets at which they go
	copies   string
}

func parseSwitchedFile(name, source string) (*switchedFile, error) {
	tree, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	return &switchedFile{source: source, tree: tree, branches: map[int]string{}}, err
}

func offset(p token.Pos) int { return int(p) - 1 }

// add adds the patch behind a switch, and reports whether it could.
func (f *switchedFile) add(number int, p overlay.Patch) bool {
	if strings.Count(f.source, p.Old) != 1 {
		return false
	}
	broken := strings.Replace(f.source, p.Old, p.New, 1)
	for _, decl := range f.tree.Decls {
		fn, ok := decl.(*ast.FuncDecl)
		if !ok || fn.Body == nil {
			continue
		}
		inside, closing := offset(fn.Body.Lbrace)+1, offset(fn.Body.Rbrace)
		body, sameBefore := strings.CutPrefix(broken, f.source[:inside])
		body, sameAfter := strings.CutSuffix(body, f.source[closing:])
		if !sameBefore || !sameAfter {
			continue
		}
		name := fmt.Sprint("mutant", number)
		call, ok := forward(fn, name)
		if !ok || strings.Contains(body, "recover()") { // which works only in the very function that was deferred
			return false
		}
		f.branches[inside] += fmt.Sprintf(" if %sIsOn { %s };", name, call)
		f.copies += fmt.Sprintf("\nvar %sIsOn = mutantos.Getenv(%q) == \"%d\"\n", name, switchVariable, number)
		f.copies += f.source[offset(fn.Pos()):offset(fn.Name.Pos())] + name + f.source[offset(fn.Name.End()):inside] + body + "}\n"
		return true
	}
	return false
}

// forward returns the statements with which fn leaves its work to a copy. It fails if something that must be passed on has no name.
func forward(fn *ast.FuncDecl, callee string) (statements string, ok bool) {
	ok = true
	names := func(fields *ast.FieldList) string {
		var all []string
		for _, field := range fields.List {
			ok = ok && len(field.Names) > 0
			for _, name := range field.Names {
				ok = ok && name.Name != "_"
				all = append(all, name.Name)
			}
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
				return strings.Join(all, ", ") + "..."
			}
		}
		return strings.Join(all, ", ")
	}
	if fn.Recv != nil {
		callee = names(fn.Recv) + "." + callee
	}
	if fn.Type.TypeParams != nil {
		callee += "[" + names(fn.Type.TypeParams) + "]"
	}
	call := callee + "(" + names(fn.Type.Params) + ")"
	if fn.Type.Results == nil {
		return call + "; return", ok
	}
	return "return " + call, ok
}

// text returns the file with its switches. Its own lines keep their numbers.
func (f *switchedFile) text() string {
	if f.copies == "" {
		return f.source
	}
	done := offset(f.tree.Name.End())
	text := f.source[:done] + `; import mutantos "os"`
	for _, at := range slices.Sorted(maps.Keys(f.branches)) {
		text += f.source[done:at] + f.branches[at]
		done = at
	}
	return text + f.source[done:] + f.copies
}

// switchedOverlay returns the flag that builds the shared programs, and which of the mutants they hold.
func switchedOverlay(t *testing.T, mutants []mutant) (flag string, isSwitched map[int]bool) {
	t.Helper()
	files, isSwitched := map[string]*switchedFile{}, map[int]bool{}
	for i, m := range mutants {
		if m.catcher.pkg == commandPackage { // its tests give the program an environment of their own
			continue
		}
		s, patch := locate(t, m.mutation)
		if files[s.file] == nil {
			f, err := parseSwitchedFile(s.file, s.source)
			if err != nil {
				t.Fatal(err)
			}
			files[s.file] = f
		}
		isSwitched[i] = files[s.file].add(i, patch)
	}
	var patches []overlay.Patch
	for name, f := range files {
		patches = append(patches, overlay.Patch{File: name, Old: f.source, New: f.text()})
	}
	return overlay.Flag(t, repository, patches...), isSwitched
}

func TestASwitchCallsABrokenCopy(t *testing.T) {
	const added = "\nvar mutant7IsOn = mutantos.Getenv(\"LAB_MUTANT\") == \"7\"\n"
	for source, want := range map[string]string{ // want is empty if it must be built apart
		"func (r *T) f(a, b int, c ...int) { good() }": "func (r *T) f(a, b int, c ...int) { if mutant7IsOn { r.mutant7(a, b, c...); return }; good() }" +
			added + "func (r *T) mutant7(a, b int, c ...int) { bad() }\n",
		"func f[K any]() (n int) { return good() }": "func f[K any]() (n int) { if mutant7IsOn { return mutant7[K]() }; return good() }" +
			added + "func mutant7[K any]() (n int) { return bad() }\n",
		"const c = good":               "",
		"func f(n good) {}":            "",
		"func f(_ int) { good() }":     "",
		"func (T) f() { good() }":      "",
		"func f() { good(recover()) }": "",
	} {
		f, err := parseSwitchedFile("p.go", "package p\n"+source)
		if err != nil {
			t.Fatal(err)
		}
		if ok := f.add(7, overlay.Patch{Old: "good", New: "bad"}); ok != (want != "") {
			t.Errorf("%s: switched is %v", source, ok)
		} else if _, got, _ := strings.Cut(f.text(), "\n"); ok && got != want {
			t.Errorf("%s became\n%s", source, got)
		}
	}
}
