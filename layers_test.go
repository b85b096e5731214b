package bastion_test

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tallowmere/bastion"

// shared lists the packages that lie below all the groups of internal, and that any may import.
var shared = []string{"address", "budget", "clock", "listing", "name", "pagecache", "pb", "prefetch", "version"}

// groups has, for each folder of packages in internal, the other such folders that it may import.
var groups = map[string][]string{
	"core":   {},
	"net":    {},
	"server": {"core", "net"},
	"ops":    {"core", "net", "server"},
	"front":  {"core", "net", "server", "ops"},
}

// coreImports has the cores that each core may import. One that is not listed imports none.
var coreImports = map[string][]string{
	"state":   {"flat", "share"},
	"master":  {"feed", "flat", "share", "state", "stats", "wide", "link", "lease", "shard", "slow"},
	"feed":    {"share"},
	"link":    {"share"},
	"lease":   {"share", "state", "link"},
	"shard":   {"share", "state", "link", "lease"},
	"node":    {"state", "master", "slow", "consensus"},
	"dial":    {"session"},
	"relay":   {"backlog", "share"},
	"session": {"backlog"},
	"zk":      {"share", "jute"},
}

var impure = []string{"net", "os", "sync", "sync/atomic", "context", "crypto/rand", "syscall"}

// mayLock reports whether a file is among those that a master's shards share, and so may have locks.
func mayLock(file string) bool {
	others := []string{"internal/core/share/mutex.go", "internal/core/state/corruption.go", "internal/core/state/trailing.go"}
	return strings.HasPrefix(file, "internal/core/master/") || slices.Contains(others, file)
}

func TestGroupsImportOneWay(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", "{{range .Imports}}{{$.ImportPath}} {{.}}\n{{end}}", "./internal/...").Output()
	is(t, err, nil)
	group := func(path string) string {
		_, rest, _ := strings.Cut(path, module+"/internal/")
		top, _, _ := strings.Cut(rest, "/")
		return top
	}
	for line := range strings.Lines(string(out)) {
		from, to, _ := strings.Cut(strings.TrimSpace(line), " ")
		allowed, bound := groups[group(from)]
		_, grouped := groups[group(to)]
		bound = bound || slices.Contains(shared, group(from))
		if bound && grouped && group(from) != group(to) && !slices.Contains(allowed, group(to)) {
			t.Errorf("%s imports %s", from, to)
		}
	}
}

func TestEverythingUnderCoreIsPure(t *testing.T) {
	checked := 0
	err := filepath.WalkDir("internal/core", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		tree, err := parser.ParseFile(token.NewFileSet(), file, nil, 0)
		is(t, err, nil)
		checked++
		allowed := slices.Concat(shared, coreImports[tree.Name.Name])
		ast.Inspect(tree, func(n ast.Node) bool {
			sin := impurity(n, allowed)
			isExcused := strings.HasPrefix(sin, "imports sync") && mayLock(filepath.ToSlash(file))
			if sin != "" && !isExcused {
				t.Errorf("%s %s", file, sin)
			}
			return true
		})
		return nil
	})
	is(t, err, nil)
	if checked == 0 {
		t.Error("there are no cores")
	}
}

func impurity(n ast.Node, allowed []string) string {
	switch n := n.(type) {
	case *ast.GoStmt:
		return "starts a goroutine"
	case *ast.ImportSpec:
		path := strings.Trim(n.Path.Value, `"`)
		if slices.Contains(impure, path) || strings.HasPrefix(path, module) && !slices.Contains(allowed, filepath.Base(path)) {
			return "imports " + path
		}
	case *ast.SelectorExpr:
		pkg, _ := n.X.(*ast.Ident)
		switch use := pkg.String() + "." + n.Sel.Name; use {
		case "clock.Now", "clock.Doze", "clock.Sleep", "time.Now", "time.Since", "time.Until", "time.Sleep", "rand.N", "rand.IntN", "rand.Uint64", "rand.Float64":
			return "uses " + use
		}
	}
	return ""
}

func TestClientBringsNoServerWithIt(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".").Output()
	is(t, err, nil)
	allowed := []string{"google.golang.org/protobuf/", "github.com/planetscale/vtprotobuf/", "golang.org/x/sys/"}
	for _, pkg := range []string{"address", "budget", "clock", "listing", "name", "pb", "prefetch", "dialer", "version", "core/backlog", "core/dial", "core/session", "net/fair", "net/trust", "net/wire"} {
		allowed = append(allowed, module+"/internal/"+pkg)
	}
	for dep := range strings.FieldsSeq(string(out)) {
		if dep != module && !slices.ContainsFunc(allowed, func(prefix string) bool { return strings.HasPrefix(dep, prefix) }) {
			t.Errorf("the client depends on %s", dep)
		}
	}
}

// recipes has what each may use besides the client and the standard library.
var recipes = map[string][]string{
	"internal/recipe": {},
	"election":        {module + "/internal/recipe"},
	"group":           {module + "/internal/recipe"},
	"watch":           {module + "/internal/recipe"},
	"config":          {module + "/internal/recipe"},
	"cellfs":          {},
	"coord":           {module + "/internal/recipe"},
	"fence":           {module + "/internal/pagecache"},
	"grpcfence":       {module + "/fence", "google.golang.org/grpc", "google.golang.org/protobuf/proto"},
	"resolver":        {module + "/election", module + "/group", "google.golang.org/grpc"},
}

func TestRecipesUseOnlyThePublicClient(t *testing.T) {
	for recipe, allowed := range recipes {
		pkg, err := build.ImportDir(recipe, 0)
		is(t, err, nil)
		for _, path := range pkg.Imports {
			standard := !strings.Contains(path, ".")
			if !standard && path != module && !slices.ContainsFunc(allowed, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
				t.Errorf("%s imports %s", recipe, path)
			}
		}
	}
}
