package trust_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestRenewalIsSeenAfterAChangeOfDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		a := expect.That(authority.Create(dir, "prod")).OK(t)
		expect.That(a.Issue(authority.Request{Name: "alice", Lifetime: time.Hour})).OK(t)
		t.Chdir(dir)
		creds := expect.That(trust.Load("alice")).OK(t)
		t.Chdir("/")
		expect.That(a.Issue(authority.Request{Name: "alice", Lifetime: 3 * time.Hour})).OK(t)
		time.Sleep(time.Minute)
		if left := time.Until(creds.Expires()); left < 2*time.Hour {
			t.Errorf("its certificate has %v left", left)
		}
	})
}
