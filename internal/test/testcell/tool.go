package testcell

import (
	"os"
	"os/exec"
	"testing"
)

// Tool returns the path of a program that a test needs. Without it the test is
// skipped, except in CI, which installs them all.
func Tool(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	return path
}
