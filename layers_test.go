package bastion_test

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tallowmere/bastion"

// cores lists the pure packages, with the others of this module that each may import.
var cores = map[string][]string{
	"share":     {"clock"},
	"state":     {"name", "pb", "share", "version"},
	"tally":     {},
	"master":    {"clock", "pb", "share", "state", "tally"},
	"consensus": {"clock", "pb"},
	"node":      {"clock", "pb", "state", "master", "consensus", "version"},
	"session":   {"clock", "name", "pb"},
	"relay":     {"clock", "pb", "share"},
}

var impure = []string{"net", "os", "sync", "sync/atomic", "context", "crypto/rand", "syscall"}

func TestCoresArePure(t *testing.T) {
	for core, allowed := range cores {
		files, _ := filepath.Glob(filepath.Join("internal", core, "*.go"))
		if len(files) == 0 {
			t.Errorf("there is no package %s", core)
		}
		for _, file := range slices.DeleteFunc(files, func(f string) bool { return strings.HasSuffix(f, "_test.go") }) {
			tree, err := parser.ParseFile(token.NewFileSet(), file, nil, 0)
			is(t, err, nil)
			ast.Inspect(tree, func(n ast.Node) bool {
				if sin := impurity(n, allowed); sin != "" {
					t.Errorf("%s %s", file, sin)
				}
				return true
			})
		}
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
	for _, pkg := range []string{"clock", "fair", "forward", "name", "pb", "session", "trust", "version", "wire"} {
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
	"config":          {module + "/internal/recipe"},
	"cellfs":          {},
	"fence":           {},
	"grpcfence":       {module + "/fence", "google.golang.org/grpc"},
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
