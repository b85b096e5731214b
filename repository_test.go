package bastion_test

import (
	"os"
	"os/exec"
	"testing"
)

func TestNoCellIsInTheRepository(t *testing.T) {
	if _, err := os.Stat(".git"); err != nil {
		t.Skip("this is not a clone")
	}
	tracked, err := exec.CommandContext(t.Context(), "git", "ls-files", "*cell.json", "*WITNESS", ":!*testdata*").Output()
	is(t, err, nil)
	if len(tracked) > 0 {
		t.Errorf("every clone would have a copy of one cell:\n%s", tracked)
	}
	if err := exec.CommandContext(t.Context(), "git", "check-ignore", "bastion-dev/cell.json").Run(); err != nil {
		t.Errorf("the quick start's folder is not ignored: %v", err)
	}
}
