package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// expectJavaToWaitAtDarkServers expects one of DarkServers.java's calls to pass P10's limit, but not if the servers hang up instead.
func expectJavaToWaitAtDarkServers(t *testing.T, call string) {
	const limit = 5 * time.Second
	java, c := buildJava(t), startCell(t, "--replicas=1")
	timeBeside := func(fault string) time.Duration {
		millis := java.start(t, nil, "io.github.tallowmere.bastion.DarkServers", c.httpAddresses(), call, fault).wantExit(0)
		return must(time.ParseDuration(strings.TrimSpace(millis) + "ms"))
	}
	control := timeBeside("hang-up")
	if control > limit {
		t.Fatalf("the %s took %v beside servers that hang up", call, control)
	}
	knownbug.Expect(t, func() error {
		if took := timeBeside("dark"); took > limit {
			return fmt.Errorf("the %s took %v beside dark servers, and %v beside ones that hang up", call, took, control)
		}
		return nil
	})
}

func TestKnownIssueJavaTriesDarkServersOneAtATime(t *testing.T) {
	t.Parallel()
	expectJavaToWaitAtDarkServers(t, "read")
}

func TestKnownIssueJavaOpensAtAServerThatFailedDuringItsCensus(t *testing.T) {
	t.Parallel()
	expectJavaToWaitAtDarkServers(t, "open")
}
