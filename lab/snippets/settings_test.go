package snippets

// The runbook's jobs on machines that were set up by docs/installing.md, with settings of their own.

import (
	"strings"
	"testing"
)

const ownSettings = `install
	for r in $REPLICAS; do
		printf '\xef\xbb\xbf---\r\ncell-name: "prod" # ours\r\nmembers:\n  r1: stale:1\n\n  r2: stale:2\nzone: east\ndata: /mnt/prod\nzookeeper: %s:2181' ${IP[$r]} | send_text $r /etc/bastion/replica.yaml
	done
`

func wantDone(t *testing.T, done string, isWanted map[string]bool) {
	t.Helper()
	for text, want := range isWanted {
		if strings.Contains(done, text) != want {
			t.Errorf("should this have %q: %v\n%s", text, want, done)
		}
	}
}

func TestRunbookKeepsAReplicasOwnSettings(t *testing.T) {
	t.Parallel()
	done := typeIn(t, ownSettings+`ZONE[r6]=west; job Replace a replica
		for r in r1 r6; do on $r 'cat /etc/bastion/replica.yaml' | sed "s/^/$r has /" >>$DONE; done`)
	wantDone(t, done, map[string]bool{
		"r1 has zone: east": true, "r1 has data: /mnt/prod": true, "r1 has zookeeper: 10.0.0.1:2181\n": true, "r1 has members: r1=": true, "stale": false, "has ---": false,
		"r6 has zone: west": true, "r6 has zone: east": false, "r6 has zookeeper: 10.0.0.6:2181\n": true, "r6 has data: /mnt": false,
	})
}

func TestRunbookAddsNoReplicaWithoutAZoneToACellWithZones(t *testing.T) {
	t.Parallel()
	wantDone(t, typeIn(t, ownSettings+"job Replace a replica"), map[string]bool{"certs issue r6": true, "member replace": false})
}

func TestRunbookStopsNoCellWhoseDataItWouldNotFind(t *testing.T) {
	t.Parallel()
	wantDone(t, typeIn(t, ownSettings+"job Salvage 2>>$DONE"), map[string]bool{"/mnt/prod": true, "systemctl stop": false})
}

func TestRunbookUpgradesThePackagesProgramWhereThatRuns(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `on r1 'mkdir -p /usr/bin /usr/lib/systemd/system && touch /usr/lib/systemd/system/bastion-replica.service'
		send_program r1; find machines/r1 -type f >>$DONE`)
	wantDone(t, done, map[string]bool{"usr/bin/bastion": true, "usr/local/bin/bastion": false, "etc/systemd/system/bastion": false})
}
