package snippets

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestKnownIssueRunbookErasesAReplicasZone(t *testing.T) {
	machine := t.TempDir() // it stands for both of the machine's folders
	config := filepath.Join(machine, "replica.yaml")
	expect.Is(t, os.WriteFile(config, []byte("cell-name: prod\nzone: east\n"), 0o600), nil)
	const script = `source ../../deploy/runbook.sh
		FOLDER=$1 CELL=prod REPLICAS=r1 IP=([r1]=127.0.0.1)
		on() { local commands=${2//\/etc\/bastion/$FOLDER}; bash -c "sync() { :; }; ${commands//\/var\/lib\/bastion/$FOLDER}"; }
		send_config r1`
	if out, err := exec.Command(testcell.Tool(t, "bash"), "-c", script, "bash", machine).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	rewritten := string(expect.That(os.ReadFile(config)).OK(t))
	expect.Equal(t, strings.Contains(rewritten, "members: r1="), true)
	knownbug.Expect(t, func() error {
		if !strings.Contains(rewritten, "zone: east") {
			return errors.New("the new configuration has no zone")
		}
		return nil
	})
}
