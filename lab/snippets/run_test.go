package snippets

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/testcell"
)

const (
	repository = "../.."
	waitLimit  = 2 * time.Minute // reached only by a script that hangs

	// prologue stands in for make, whose targets have been checked and whose
	// programs are built, and at the end stops what the script left running.
	prologue = `set -ex -o pipefail
make() { :; }
trap 'set +ex; for job in $(jobs -p | sort -rn); do kill $job; wait $job; done' EXIT
`
	// devCell is for a page that starts none.
	devCell = "bastion dev &\nexport BASTION_CELL=127.0.0.1:7400\nbastion ls /\n"
)

// tools are what a script may need that a machine may lack.
var tools = []string{"curl", "dig", "jq", "openssl", "python3", "systemd-analyze"}

var bin string // has both programs

func TestMain(m *testing.M) {
	if os.Getenv(poisonVariable) != "" {
		poisonLogs(os.Args[1:])
		return
	}
	os.Setenv("BASTION_ALLOW_NO_JOURNAL", "true") // the temporary directory may be on any file system
	var err error
	if bin, err = os.MkdirTemp("", "bastion-snippets-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(bin)
	for dir, program := range map[string]string{repository: "./cmd/bastion", "..": "./cmd/bastion-lab"} {
		if _, err := output(dir, "go", "build", "-o", bin, program); err != nil {
			log.Panic(err)
		}
	}
	m.Run()
}

// runScript is runAlone with a dev cell, unless the script starts one.
func runScript(t *testing.T, script string) (output string, err error) {
	if !strings.Contains(script, "bastion dev") {
		script = devCell + script
	}
	return runAlone(t, script)
}

// runAlone runs a script in a directory that has nothing but bin/.
func runAlone(t *testing.T, script string) (output string, err error) {
	return runAloneWithin(t, waitLimit, script)
}

func runAloneWithin(t *testing.T, limit time.Duration, script string) (output string, err error) {
	needTools(t, script)
	dir := t.TempDir()
	if err := os.Symlink(bin, filepath.Join(dir, "bin")); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, testcell.Tool(t, "bash"), "-c", prologue+movePorts(t, script))
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = waitLimit
	out, err := cmd.CombinedOutput()
	if ctx.Err() != nil {
		out = fmt.Appendf(out, "\nThe script was ended here, after %v.", limit)
	}
	return string(out), err
}

func needTools(t *testing.T, script string) {
	commands, _ := commandsOf(script) // inspect has parsed it
	for _, words := range commands {
		if slices.Contains(tools, words[0]) {
			testcell.Tool(t, words[0])
		}
	}
}

var devPort = regexp.MustCompile(`\b74(\d\d)\b`)

// movePorts gives a script a hundred ports of its own.
func movePorts(t *testing.T, script string) string {
	script = strings.ReplaceAll(script, "bastion dev", "bastion dev --port 7400")
	return devPort.ReplaceAllString(script, fmt.Sprint(testcell.PortsFor(t).First/100, "${1}"))
}
