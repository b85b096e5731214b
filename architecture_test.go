package bastion_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	quotedPath = regexp.MustCompile("`([\\w/]+(?:/\\w*|\\.go))`")
	quotedName = regexp.MustCompile("`(\\w+)\\.(?:\\w+\\.)?(\\w+)`") // package.name, package.Type.name or a name of the client's
)

func TestArchitectureNamesOnlyWhatExists(t *testing.T) {
	for _, file := range []string{"docs/architecture.md", "internal/core/README.md", "internal/core/RULES.md"} {
		t.Run(file, func(t *testing.T) { checkQuotedNames(t, file) })
	}
}

func checkQuotedNames(t *testing.T, file string) {
	page, err := os.ReadFile(file)
	is(t, err, nil)
	for _, m := range quotedPath.FindAllStringSubmatch(string(page), -1) {
		if errOf(os.Stat(m[1])) != nil && errOf(os.Stat(inInternal(m[1]))) != nil {
			t.Errorf("there is no %s", m[1])
		}
	}
	for _, m := range quotedName.FindAllStringSubmatch(string(page), -1) {
		dir, name := inInternal(m[1]), m[2]
		if m[1] == "Client" || m[1] == "driver" {
			dir = "."
		}
		if name != "go" && !declares(t, dir, name) {
			t.Errorf("%s declares no %s", dir, name)
		}
	}
}

// inInternal returns the path of a file or package in internal, which the page names without its group.
func inInternal(path string) string {
	for _, group := range []string{"*", "core/master"} {
		if found, _ := filepath.Glob(filepath.Join("internal", group, path)); len(found) > 0 {
			return found[0]
		}
	}
	return filepath.Join("internal", path)
}

// declares reports whether a package has a function, method or type of that name.
func declares(t *testing.T, dir, name string) bool {
	declaration := regexp.MustCompile(`(?m)^(func|type) (\([^)]*\) )?` + name + `\b`)
	files, _ := filepath.Glob(filepath.Join(dir, "*.go"))
	return slices.ContainsFunc(files, func(file string) bool {
		source, err := os.ReadFile(file)
		is(t, err, nil)
		return !strings.HasSuffix(file, "_test.go") && declaration.Match(source)
	})
}
