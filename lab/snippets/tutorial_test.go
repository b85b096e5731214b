package snippets

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

// TestTutorial types the whole tutorial, whose own programs are built from the repository into the script's bin/.
func TestTutorial(t *testing.T) {
	t.Parallel()
	root, err := filepath.Abs(repository)
	if err != nil {
		t.Fatal(err)
	}
	script := fmt.Sprintf(`go() { command go -C %q "${@/#bin\//$PWD/bin/}"; }`+"\n", root)
	for _, b := range blocksOf(readText(t, "docs/tutorial.md")) {
		if b.language == "sh" {
			script += b.text + succeeded + "\n"
		}
	}
	output, err := runAlone(t, script)
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	for _, want := range []string{"it exists already\n", "somebody has it\n", "sequencer is stale: number "} {
		if !strings.Contains(withoutTrace(output), want) {
			t.Errorf("the tutorial did not print %q:\n%s", want, output)
		}
	}
}

// withoutTrace drops the lines in which the shell echoes its commands.
func withoutTrace(output string) (printed string) {
	for line := range strings.Lines(output) {
		if !strings.HasPrefix(line, "+") {
			printed += line
		}
	}
	return printed
}
