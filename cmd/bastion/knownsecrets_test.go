package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// BastionCertificateExpiring goes by this metric.
func TestKnownIssueAgentDoesNotExportTheEndOfItsCertificate(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--tls")
	addr := loopback(c.port + 90)
	c.bastion("agent", "--listen", addr, "--certs", c.Certs).stdout.await(t, "serving at "+addr)
	response := must(http.Get("http://" + addr + "/metrics"))
	defer response.Body.Close()
	metrics := string(must(io.ReadAll(response.Body)))
	if !strings.Contains(metrics, "bastion_agent_ready") {
		t.Fatalf("its metrics are %s", metrics)
	}
	knownbug.Expect(t, func() error {
		if !strings.Contains(metrics, "bastion_certificate_expiry_timestamp_seconds") {
			return errors.New("no metric gives that date")
		}
		return nil
	})
}

func TestKnownIssuePurgedSecretStaysOnDisk(t *testing.T) {
	t.Parallel()
	const secret = "correct horse battery staple"
	c := startCell(t)
	c.bastion("put", "/secret", secret).wantExit(0)
	c.bastion("rm", "/secret").wantExit(0)
	c.bastion("history", "purge", "/secret").wantExit(0)
	knownbug.Expect(t, func() error {
		return filepath.WalkDir(c.dir, func(path string, _ fs.DirEntry, _ error) error {
			if contents, _ := os.ReadFile(path); bytes.Contains(contents, []byte(secret)) {
				return fmt.Errorf("%s has it", filepath.Base(path))
			}
			return nil
		})
	})
}
