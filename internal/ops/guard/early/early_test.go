package early

import (
	"strings"
	"testing"
)

func TestOnlyACommandThatRunsAJobIsLimited(t *testing.T) {
	for args, want := range map[string]bool{
		"lock /l": true, "--cell a:1 --pin elect /l": true, "--cell=a:1 lock": true,
		"": false, "serve --name lock": false, "--name lock serve": false, "--insecure serve --name lock": false,
	} {
		if runsJob(strings.Fields("bastion "+args)) != want {
			t.Errorf("%q: want %v", args, want)
		}
	}
}
