package trust_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// The Python client's test_credentials.py runs the same cases. Each replaces files in a directory that was issued.
// It says whether a new client then loads the directory, and what one that was running takes to be revoked.
func TestDirectoriesAreReadAsEveryClientReadsThem(t *testing.T) {
	var cases []struct {
		Name    string
		Files   map[string]string
		Loads   bool
		Revokes []string
	}
	must(t, json.Unmarshal(expect.That(os.ReadFile("testdata/directories.json")).OK(t), &cases))
	c, other := newCell(t), newCell(t)
	for _, tc := range cases {
		t.Run(tc.Name, func(t *testing.T) {
			parts := []string{"{serial}", c.issue("client", "alice", time.Hour).Serial, "{other ca.crt}", other.read("authority", trust.AuthorityFile)}
			for _, name := range []string{trust.AuthorityFile, trust.CertificateFile, trust.KeyFile} {
				parts = append(parts, "{"+name+"}", c.read("alice", name))
			}
			fill := strings.NewReplacer(parts...).Replace
			running := expect.That(trust.Load(c.Dir("alice"))).OK(t)
			for name, text := range tc.Files {
				c.write("alice", name, fill(text))
			}
			if _, err := trust.Load(c.Dir("alice")); (err == nil) != tc.Loads {
				t.Errorf("loading it gave the error %v", err)
			}
			expect.Equal(t, strings.Join(running.RevokedNow(), " "), fill(strings.Join(tc.Revokes, " ")))
		})
	}
}
