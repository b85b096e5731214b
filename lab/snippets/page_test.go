package snippets

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A block is the text between two fences.
type block struct {
	line           int // of the opening fence
	language, mark string
	text           string
}

func (b block) runs() bool { return b.language == "sh" && b.mark == "" }

func blocksOf(page string) (blocks []block) {
	var open *block
	for i, line := range strings.Split(page, "\n") {
		info, fence := strings.CutPrefix(strings.TrimSpace(line), "```")
		switch {
		case fence && open == nil:
			open = &block{line: i + 1}
			open.language, open.mark, _ = strings.Cut(info, " ")
		case fence:
			blocks, open = append(blocks, *open), nil
		case open != nil:
			open.text += line + "\n"
		}
	}
	return blocks
}

var intrusive = regexp.MustCompile(`\b(sudo|systemctl|apt-get|pip|useradd)\b|[ =>](/etc|/var|/usr|~)/`)

// inspect does all that can be done for a block without running it.
func inspect(b block) error {
	test, delegated := strings.CutPrefix(b.mark, "test=")
	switch {
	case b.language == "":
		return errors.New("say after the fence what kind of block this is; see lab/snippets/doc.go")
	case delegated && !hasTest(test):
		return fmt.Errorf("there is no test named %s", test)
	case b.runs() && intrusive.MatchString(b.text):
		return errors.New("running this would change the machine; mark it with parse or test=")
	case b.language == "sh" && (delegated || b.runs() || b.mark == "parse"):
		return checkCommands(b.text)
	case delegated || b.language == "text":
		return nil
	case b.mark != "":
		return fmt.Errorf("%q is no mark for a block of %s", b.mark, b.language)
	case b.language == "json":
		return json.Unmarshal([]byte(b.text), new(any))
	}
	return findExcerpt(b)
}

// matching returns the repository's files that match the patterns, each of which must match some.
func matching(t *testing.T, patterns ...string) (files []string) {
	for _, pattern := range patterns {
		found, err := fs.Glob(os.DirFS(repository), pattern)
		if len(found) == 0 {
			t.Fatalf("no file matches %s: %v", pattern, err)
		}
		files = append(files, found...)
	}
	return files
}

// testedPages returns the manual, and the pages beside the code that continue it.
func testedPages(t *testing.T) []string {
	return matching(t, "README.md", "docs/*.md",
		"cmd/*/README.md", "deploy/README.md", "deploy/*/README.md", "internal/core/RULES.md", "examples/storage/README.md", "fence/README.md", "proto/README.md",
		"internal/*/README.md", "internal/*/*/README.md", "lab/README.md", "lab/internal/*/README.md")
}

func TestPages(t *testing.T) {
	for _, file := range testedPages(t) {
		t.Run(strings.TrimPrefix(file, "docs/"), func(t *testing.T) {
			t.Parallel()
			page, err := os.ReadFile(filepath.Join(repository, file))
			if err != nil {
				t.Fatal(err)
			}
			script := ""
			for _, b := range blocksOf(string(page)) {
				if err := inspect(b); err != nil {
					t.Errorf("the block at line %d: %v", b.line, err)
				} else if b.runs() {
					script += b.text
				}
			}
			if script == "" {
				return
			}
			if output, err := runScript(t, script); err != nil {
				t.Errorf("%v:\n%s", err, output)
			}
		})
	}
}

func TestMistakesAreCaught(t *testing.T) {
	for _, page := range []string{
		"```\nunlabelled\n```",
		"```sh\nsudo true\n```",
		"```sh quickly\ntrue\n```",
		"```sh parse\nif true\n```",
		"```sh parse\nbastion fetch /file\n```",
		"```sh parse\nbastion member promote r1\n```",
		"```sh parse\nsudo bin/bastion lock --wait never /l -- true\n```",
		"```sh parse\necho $(bastion get --raw=$RAW /file)\n```",
		"```sh parse\nbastion-lab run lab/workloads/absent.yaml\n```",
		"```sh parse\nmake love\n```",
		"```sh test=TestThatWasNeverWritten\ntrue\n```",
		"```json\n{1}\n```",
		"```go\nfunc TestMistakesAreCaught(t *testing.T) {\n// ...\npackage snippets\n```",
	} {
		if inspect(blocksOf(page)[0]) == nil {
			t.Errorf("this passed:\n%s", page)
		}
	}
	if output, err := runScript(t, "bastion get /absent | cat\necho went on\n"); err == nil || !strings.Contains(output, "does not exist") {
		t.Errorf("a script with a failing command ended with %v:\n%s", err, output)
	}
}
