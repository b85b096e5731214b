package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestTheBackupRoleMayOnlyBackUp(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--tls")
	authority := filepath.Dir(c.Certs)
	c.bastion("certs", "issue", "saver", "--role", "backup", "--dir", authority).wantExit(0)
	c.bastion("--certs", c.Certs, "acl", "set", "/", "--read", "*", "--write", "*").wantExit(0)
	saver := func(args ...string) *process {
		return c.bastion(append(args, "--certs", filepath.Join(authority, "saver"), "--timeout", "40s")...)
	}

	file := filepath.Join(t.TempDir(), "backup")
	saver("backup", file).wantExit(0)
	saver("verify", file).wantExit(0)
	for _, command := range []string{"ls /", "put /a b", "sessions", "handover", "vouch r1", "member remove r1", "member add r2=127.0.0.1:1", "raise-version"} {
		saver(strings.Fields(command)...).wantFailure(exitForbidden, "may only")
	}
}
