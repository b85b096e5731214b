package snippets

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/testcell"
)

// holderIsWell is true while a client has kept one lock, and its connection works.
const holderIsWell = `bastion check "$(<sequencer)"; kill -0 $holder; bastion --certs certs/scheduler put /scheduler/greeting hello`

// scenes say what is the case before a section of the runbook, and what must be after it.
var scenes = map[string]struct{ before, after string }{
	"Install": {after: `
		# A replica that stalls for 0.2 s rightly counts as failed meanwhile. But none that was ready may still be joining.
		for try in $(seq 100); do shown=$(bastion status); [[ ! $shown =~ unproven|behind\ +[0-9]|joining|refused ]]; [[ $shown != *"2 more failures"* ]] || break; sleep 0.1; done; [[ $shown == *"2 more failures"* ]]`},
	"Let a service in": {after: `
		bastion --certs certs/scheduler lock /scheduler/leader -- sh -c 'echo $BASTION_SEQUENCER >new; mv new sequencer; exec sleep 600' >&- 2>&- &
		holder=$!
		until [[ -e sequencer ]]; do kill -0 $holder; sleep 0.1; done`},
	"Add a proxy":       {`ZONE[p1]=east`, `[[ $(setting p1 proxy zone) == east ]]; bastion get /scheduler/greeting --certs certs/scheduler --pin --cell ${IP[p1]}:7400`},
	"Upgrade":           {`cat machines/*/*.pid >pids`, `[[ -z $(cat machines/*/*.pid | grep -xFf pids) ]];` + holderIsWell},
	"Finish an upgrade": {after: `bastion status | grep "^cell version";` + holderIsWell},
	"Replace a disk": {`
		status_is() { until [[ $(bastion status) == *"$1"* ]]; do sleep 0.1; done; }
		bastion handover r1
		for r in r4 r5; do on $r 'systemctl stop bastion-replica'; done
		status_is "cannot take another failure"
		if replace_disk r2; then false; fi; [[ -z $(ls machines/${IP[r2]}/var/lib/bastion | grep ^bad) ]]
		may_empty r4
		on r3 'systemctl stop bastion-replica'
		status_is "no master"
		if replace_disk r3; then false; fi; [[ -z $(ls machines/${IP[r3]}/var/lib/bastion | grep ^bad) ]]
		may_empty r3 --doubted
		for r in r3 r4 r5; do on $r 'systemctl start bastion-replica'; done
		status_is "2 more failures"`, `bastion handover r2;` + holderIsWell},
	"Replace a replica": {after: `
		bastion handover r6; [[ $(bastion status | grep -v '^refused: a process runs as r5 on the data directory of a member that was removed') != *r5* ]]
		[[ -d machines/${IP[r5]} && ! -e machines/${IP[r5]}/bastion-replica.pid ]]
		# It may have called between its removal and its stop, which status rightly shows for 3 s.
		for try in $(seq 100); do shown=$(bastion status); [[ $shown == *r5* ]] || break; sleep 0.1; done; [[ $shown != *r5* ]]
		refused --certs certs/r5;` + holderIsWell},
	"Renew certificates": {`
		until (( $(cat machines/*/log | grep -c reloaded) >= 6 )); do sleep 0.1; done # r5's revocation; two changes in a second are one reload`, `
		until (( $(cat machines/*/log | grep -c reloaded) >= 12 )); do sleep 0.1; done;` + holderIsWell},
	"Revoke a certificate": {`bastion certs issue intern; bastion status --certs certs/intern`, `refused --certs certs/intern`},
	"Replace the authority": {`bastion certs issue contractor; bastion certs issue deputy --role admin --days 3; CELL=x.$CELL # the certificates' cell cannot be told from this name
		bastion certs issue leaver; trust_both; bastion certs issue leaver --dir certs.new; bastion certs revoke leaver`, `
		refused --certs certs/leaver
		CELL=${CELL#x.}
		bastion backup deputy.backup --certs certs/deputy --timeout 1m; [[ ! -e certs/intern ]] # it keeps its role, and the revoked get nothing
		[[ $(bastion certs list | awk '/deputy/ { print $3 }' | sort | tail -1) < $(date -ud '5 days' +%F) ]]
		[[ $(bastion certs revoke contractor | grep -c 'contractor.*revoked') == 2 ]] # the old authority's too, as could have been needed before the last step
		cat certs/admin/ca.crt >>certs.old/admin/ca.crt
		refused --certs certs.old/admin;` + holderIsWell},
	"Lost quorum": {`
		bastion put /after-the-backup x; kill $holder; wait $holder || true
		for r in $REPLICAS; do on $r 'kill -9 $(<bastion-replica.pid); systemctl stop bastion-replica'; done
		for r in r1 r2 r3 r4; do on $r 'systemctl start bastion-replica'; done
		bastion get /after-the-backup --timeout 1m # only processes were restarted, which needs no help
		for r in r1 r2 r3 r4; do on $r lose_power; done
		for r in r1 r2 r3 r4; do on $r 'systemctl start bastion-replica'; done
		if bastion get /after-the-backup --timeout 3s; then false; fi`,
		`bastion get /after-the-backup`},
	"Restore": {after: `
		[[ $(bastion ls /) != *after-the-backup* ]]
		bastion get /scheduler/greeting --certs certs/scheduler --pin --cell ${IP[p1]}:7400`},
	"Salvage": {`
		bastion put /before-the-damage x --timeout 1m; bastion put /last x
		stop_all
		for r in r1 r2 r3; do on $r "sed -i s/before-the-damage/BEFORE-the-damage/ /var/lib/bastion/$CELL/raft-log/*.log"; done
		for r in $REPLICAS; do on $r 'systemctl start bastion-replica'; done
		until (( $(cat machines/*/log | grep -c "setting the data aside") >= 3 )); do sleep 0.1; done
		if bastion get /last --timeout 3s; then false; fi`, `
		bastion get /before-the-damage; bastion get /last
		grep "log cannot be read whole" salvaged/*-quarantine-1.txt`},
	"An entry that cannot be applied": {`
		# An old copy that was set aside stops at an earlier entry, which must not cut the others short.
		bastion put /early x --timeout 1m
		stop_all
		on r1 "cd /var/lib/bastion && cp -r $CELL old && mkdir $CELL/quarantine && mv old $CELL/quarantine/1"
		` + poisonVariable + `=1 $TEST_PROGRAM machines/*/var/lib/bastion/$CELL/quarantine/1
		for r in $REPLICAS; do on $r 'systemctl start bastion-replica'; done
		bastion put /before-the-entry x --timeout 1m
		stop_all
		` + poisonVariable + `=1 $TEST_PROGRAM machines/*/var/lib/bastion/$CELL
		for r in $REPLICAS; do on $r 'systemctl start bastion-replica'; done
		until grep "cannot apply log entry" machines/*/log; do sleep 0.1; done`, `
		bastion get /before-the-entry; grep "MISSING: .* left out by --up-to" $best.txt
		mkdir mixed; cp salvaged/*.txt shortened/*.txt mixed; if best_of mixed; then false; fi`},
}

// poisonVariable makes the test's own program do nothing but poisonLogs, with its arguments.
const poisonVariable = "SNIPPETS_POISON_LOGS"

// poisonLogs adds an entry that does not decode to the logs of a stopped cell.
func poisonLogs(dirs []string) {
	if _, err := testcell.AppendEntry(dirs, []byte{0xff}); err != nil {
		log.Fatal(err)
	}
}

// refused waits until the cell turns credentials away. They are kept from seeing their own revocation.
const refused = `refused() { rm -f $2/revoked; until [[ $(bastion status "$@" 2>&1) == *"refused our certificate"* ]]; do sleep 0.1; done; }`

// noSync only checks that its files exist. The stand-ins' disks forget nothing, and a real
// sync of each copy of the program would wait for whatever else is using this machine's disk.
const noSync = `sync() { local path; for path; do [[ -e $path ]] || return; done; }; export -f sync`

// succeeded stops the script if a block has failed. "set -e" overlooks a failure in the middle of a list.
const succeeded = `(( $? == 0 ))`

func TestRunbook(t *testing.T) {
	t.Parallel()
	page := readText(t, "docs/runbook.md")
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	script := []string{fmt.Sprintf("TEST_PROGRAM=%q", self)}
	played := 0
	for section := range strings.SplitSeq(page, "\n## ") {
		title, _, _ := strings.Cut(section, "\n")
		scene, ok := scenes[title]
		if ok {
			played++
		}
		for _, b := range blocksOf(section) {
			script = append(script, scene.before, b.text, succeeded, scene.after)
		}
	}
	if played != len(scenes) {
		t.Fatal("a section has been renamed; rename its scene too")
	}
	runOnMachines(t, script...)
}

func readText(t *testing.T, file string) string {
	text, err := os.ReadFile(filepath.Join(repository, file))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// runOnMachines runs a script with the real program, and stand-ins for ssh and systemd.
func runOnMachines(t *testing.T, script ...string) {
	root, _ := filepath.Abs(repository)
	script = append([]string{fmt.Sprintf("ln -s %q .; source %q", root+"/deploy", root+"/lab/snippets/testdata/machines.sh"), refused, noSync}, script...)
	// The functions are put in line, so that their ports are moved with the page's.
	text := strings.Replace(strings.Join(script, "\n"), "source deploy/runbook.sh\n", readText(t, "deploy/runbook.sh"), 1)
	loopback := fmt.Sprintf("127.%d.", 128+rand.N(64))
	const limit = 3 * waitLimit // the sections together take over a minute on an idle machine
	if output, err := runAloneWithin(t, limit, strings.ReplaceAll(text, "10.0.", loopback)); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestRunbooksFunctionsUseCommandsThatExist(t *testing.T) {
	if err := checkCommands(readText(t, "deploy/runbook.sh")); err != nil {
		t.Error(err)
	}
}

func TestUnitsAreSound(t *testing.T) {
	needTools(t, "systemd-analyze")
	units, _ := filepath.Glob(filepath.Join(repository, "deploy", "*.service"))
	if len(units) == 0 {
		t.Fatal("there are no units")
	}
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		moved := filepath.Join(t.TempDir(), filepath.Base(unit))
		if err == nil {
			err = os.WriteFile(moved, []byte(strings.ReplaceAll(string(text), "/usr/local/bin", bin)), 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
		// An unknown key is only a warning, which names the file.
		if out, err := exec.Command("systemd-analyze", "verify", moved).CombinedOutput(); err != nil || strings.Contains(string(out), filepath.Base(unit)) {
			t.Errorf("%s: %v\n%s", unit, err, out)
		}
	}
}
