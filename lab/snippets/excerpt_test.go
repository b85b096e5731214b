package snippets

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// extensions has the kinds of block whose files are not named for them.
var extensions = map[string]string{"python": "py", "protobuf": "proto", "ini": "service"}

// sources returns the text of each file in the repository that has the extension.
func sources(extension string) (texts []string) {
	_ = fs.WalkDir(os.DirFS(repository), ".", func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) == "."+extension {
			text, _ := os.ReadFile(filepath.Join(repository, path)) // what cannot be read matches nothing
			texts = append(texts, string(text))
		}
		return nil
	})
	return texts
}

func hasTest(name string) bool {
	return slices.ContainsFunc(sources("go"), func(source string) bool { return strings.Contains(source, "\nfunc "+name+"(") })
}

var gap = regexp.MustCompile(`(?m)^\s*(//|#) \.\.\.$`)

func findExcerpt(b block) error {
	extension := cmp.Or(extensions[b.language], b.language)
	var parts []string
	for _, part := range gap.Split(b.text, -1) {
		parts = append(parts, regexp.QuoteMeta(unindent(part)))
	}
	excerpt := regexp.MustCompile("(?s)" + strings.Join(parts, ".*"))
	if !slices.ContainsFunc(sources(extension), func(source string) bool { return excerpt.MatchString(unindent(source)) }) {
		return fmt.Errorf("no .%s file has these lines; copy them from one that is tested", extension)
	}
	return nil
}

// unindent puts a newline on each side of every line that is not blank, so that only whole lines match.
func unindent(text string) string {
	var b strings.Builder
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) > 0 {
			b.WriteString("\n" + strings.Join(words, " ") + "\n")
		}
	}
	return b.String()
}
