package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

func TestACellInTLS(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--tls", "--replicas=3", "--proxies=1")
	admin := func(args ...string) *process { return c.bastion(append([]string{"--certs", c.Certs}, args...)...) }

	// A frame of many TLS records, both ways, and by a command that inherits the credentials.
	value := strings.Repeat("0123456789abcdef", bastion.MaxFileSize/16)
	put := admin("lock", "/lock", "--", "bastion", "put", "/big")
	put.stdin.Write([]byte(value))
	put.stdin.Close()
	put.wantExit(0)
	admin("handover").wantExit(0)
	admin("sessions").wantExit(0)
	authority := filepath.Dir(c.Certs)
	c.bastion("certs", "issue", "alice", "--dir", authority).wantExit(0)
	admin("acl", "set", "/big", "--read", "*").wantExit(0)
	for _, p := range c.Processes {
		if c.bastion("--certs", filepath.Join(authority, "alice"), "get", "/big", "--pin", "--cell", p.Addr).wantExit(0) != value {
			t.Errorf("%s gave other bytes", p.Name)
		}
	}
	admin("acl", "set", "/", "--read", "*").wantExit(0)
	admin("rm", "/big").wantExit(0)
	c.bastion("--certs", filepath.Join(authority, "alice"), "export", "/").wantFailure(exitForbidden, "left out of the export")

	for _, p := range c.Processes {
		log, err := os.ReadFile(filepath.Join(c.dir, "logs", p.Name+".log"))
		if err != nil || regexp.MustCompile("level=(WARN|ERROR)").Match(log) {
			t.Errorf("all is well, but %s says: %s%v", p.Name, log, err)
		}
	}
	c.bastion("get", "/big").wantFailure(exitForbidden, "speaks only TLS")
	c.bastion("sessions").wantFailure(exitForbidden, "speaks only TLS")
}

// Servers refuse a certificate that has ended in the same way.
func TestRunningClientIsToldThatItsCertificateIsRefused(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--tls", "--session-lease=1m")
	authority := filepath.Dir(c.Certs)
	c.bastion("certs", "issue", "alice", "--dir", authority).wantExit(0)
	own := filepath.Join(t.TempDir(), "alice") // a copy, which does not learn of the revocation
	if err := os.CopyFS(own, os.DirFS(filepath.Join(authority, "alice"))); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	client := must(bastion.Dial(ctx, c.Cell, bastion.WithCredentials(must(bastion.LoadCredentials(own)))))
	defer shutDown(client, time.Millisecond) // no server will confirm it
	c.bastion("certs", "revoke", "alice", "--dir", authority).wantExit(0)
	eventually(t, "a call's error names the certificate", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := client.Fetch(ctx, "/f")
		return errors.Is(err, bastion.ErrUnavailable) && strings.Contains(err.Error(), "certificate")
	})
}
