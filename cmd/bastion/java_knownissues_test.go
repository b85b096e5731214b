package main

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// expectJavaToWait expects a Java program that prints milliseconds to exceed P10's limit, but not if the servers that fail hang up.
func expectJavaToWait(t *testing.T, class string, args ...string) {
	const limit = 5 * time.Second
	java := buildJava(t)
	timeBeside := func(fault string) time.Duration {
		millis := java.start(t, nil, "io.github.tallowmere.bastion."+class, append(args, fault)...).wantExit(0)
		return must(time.ParseDuration(strings.TrimSpace(millis) + "ms"))
	}
	control := timeBeside("hang-up")
	if control > limit {
		t.Fatalf("it took %v even beside servers that hang up", control)
	}
	knownbug.Expect(t, func() error {
		if took := timeBeside("dark"); took > limit {
			return fmt.Errorf("it took %v, and %v beside servers that hang up", took, control)
		}
		return nil
	})
}

func TestKnownIssueJavaTriesDarkServersOneAtATime(t *testing.T) {
	t.Parallel()
	expectJavaToWait(t, "DarkServers", startCell(t).httpAddresses())
}

// The replica's address in the cell is a relay of the Java program's, so that it can cut off the proxy alone.
func TestKnownIssueJavaCrowdWaitsAtACutOffProxy(t *testing.T) {
	port := testcell.PortsFor(t).First
	member, replica, replicaHTTP, proxy, proxyHTTP := loopback(port), loopback(port+1), loopback(port+2), loopback(port+3), loopback(port+4)
	flags := []string{"--cell-name", "test", "--name", "r1", "--members", "r1=" + member, "--data", t.TempDir()}
	start(t, append([]string{"bastion", "init"}, flags...)...).wantExit(0)
	start(t, append([]string{"bastion", "serve", "--listen", replica, "--http", replicaHTTP}, flags...)...)
	start(t, "bastion", "proxy", "--cell", member, "--listen", proxy, "--http", proxyHTTP)
	expectJavaToWait(t, "CutOffProxy", proxyHTTP, replicaHTTP, replica, strconv.Itoa(port))
}
