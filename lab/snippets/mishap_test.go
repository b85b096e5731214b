package snippets

// An operator's shell has no "set -e", a job may be typed twice, and the power may fail just after it.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/testcell"
)

// standIns take the place of the program and of systemd, and note what is done in the file $DONE.
// A command fails if $FAIL matches it, and a machine does not answer if it is $DOWN.
const standIns = `
	export DONE=$PWD/done FAIL=nothing
	did() { [[ ! "$*" =~ $FAIL ]] && echo "$*" >>$DONE; }
	make() { did make; }; sleep() { :; }; ready() { :; }; systemctl() { did systemctl "$@"; }; runuser() { did "${@:7}"; }
	bastion() {
		did "$@" || return
		case $1 in
		status) echo "cell prod: master r1; it can take 2 more failures"; printf '%s master\n' ${LISTED-r1 r5} ;;
		backup) echo backup >$2 ;;
		certs) [[ $2 != init || $3 != --dir ]] || cp -r certs $4 ;;
		esac
	}
	on() { [[ $1 != "$DOWN" ]] && ssh "root@$1" "$2" || return 255; }
	export -f did
	mkdir -p bin certs/{authority/issued,r1,r2,r3,r4,r5,r6,p1}
	for folder in certs/*; do echo old | tee $folder/{ca.crt,tls.crt,revoked} >/dev/null; done
	cat >bin/bastion <<-'END'
		#!/bin/bash
		did "$ROOT $*" && echo backup && echo "It ends at term 1, index 2.$REPORT" >&2
	END
	chmod +x bin/bastion
	install() { for m in r1 r2 r3 r4 r5; do send_program $m; send_config $m; on $m "mkdir /var/lib/bastion/$CELL"; done; send_program p1; >$DONE; }
`

// typeIn runs a script in an ordinary shell, after the runbook's first section. In the script,
// "job TITLE" types a section. It returns what the stand-ins have done.
func typeIn(t *testing.T, script string) string {
	t.Helper()
	root, _ := filepath.Abs(repository)
	page, err := os.ReadFile(filepath.Join(root, "docs", "runbook.md"))
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	for section := range strings.SplitSeq(string(page), "\n## ") {
		title, _, _ := strings.Cut(section, "\n")
		for _, b := range blocksOf(section) {
			if err := os.WriteFile(filepath.Join(dir, title+".sh"), []byte(b.text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	start := fmt.Sprintf(`ln -s %q .; source %q; trap - EXIT; rmdir $MEMORY; job() { source "./$*.sh"; }; job Before each job`,
		root+"/deploy", root+"/lab/snippets/testdata/machines.sh")
	cmd := exec.Command(testcell.Tool(t, "bash"), "-c", start+"\n"+noSync+standIns+script)
	cmd.Dir = dir
	out, _ := cmd.CombinedOutput() // most of these jobs are meant to fail
	t.Logf("%s", out)
	done, err := os.ReadFile(filepath.Join(dir, "done"))
	if err != nil {
		t.Fatal(err)
	}
	return string(done)
}

func TestRunbookStopsAtAnError(t *testing.T) {
	t.Parallel()
	const salvage, restores = "job Salvage", "restore -"
	for what, c := range map[string]struct{ mishap, job, step string }{
		"the build fails":                   {"FAIL=make", "job Upgrade", "systemctl restart"},
		"the backup before raising fails":   {"FAIL=^backup", "job Finish an upgrade", "raise-version"},
		"a server misses the new authority": {"DOWN=r3", "job Replace the authority", "certs issue"},
		"a new member is not added":         {"FAIL='^member add'", "job Replace a replica", "certs revoke"},
		"the old member is not removed":     {"FAIL='^member remove'", "job Replace a replica", "certs revoke"},
		"the backup to restore is bad":      {"FAIL=^verify", "job Restore", "systemctl stop"},
		"a restore is typed twice":          {"on r1 'mkdir /var/lib/bastion/prod.1'", "echo >prod.backup; job Restore", "systemctl stop"},
		"an earlier salvage left its files": {"(salvage_all salvaged)", salvage, restores},
		"a machine does not answer":         {"DOWN=r5", salvage, restores},
		"one copy is not saved":             {"FAIL='r3 backup'", salvage, restores},
		"one copy does not arrive whole":    {"FAIL='verify.*r3'", salvage, restores},
		"the cell's name is out of date":    {"CELL=prod.1 send_config r1", salvage, restores},
		"the best copy is suspect":          {`export REPORT=$'\nSUSPECT'`, salvage, restores},
		"an earlier attempt left its files": {"(salvage_all shortened)", "job An entry that cannot be applied", restores},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			if done := typeIn(t, "install;"+c.job); !strings.Contains(done, c.step) {
				t.Fatalf("even with no mishap, it does not reach %q:\n%s", c.step, done)
			}
			if done := typeIn(t, "install;"+c.mishap+";"+c.job); strings.Contains(done, c.step) {
				t.Errorf("it goes on to %q:\n%s", c.step, done)
			}
		})
	}
}

// Any one trace of a later cell must stop a job, before the job has stopped or founded anything.
func TestRunbookNeverGoesBackToAnEarlierIncarnation(t *testing.T) {
	t.Parallel()
	const (
		start     = "REPLICAS='r1 r2'; echo >prod.backup; on r1 'mkdir -p /var/lib/bastion/prod'; on r2 'mkdir -p /var/lib/bastion/prod /etc/bastion'; each send_program r1 r2 p1; "
		salvaged  = "job Salvage; grep -q 'incarnation 2' $DONE || exit; "
		allIsLost = "rm -r machines; CELL=prod; each send_program r1 r2 p1; "
	)
	for what, c := range map[string]struct{ past, job string }{
		"a restore follows a salvage":         {salvaged, "job Restore"},
		"only this checkout remembers":        {salvaged + allIsLost, "job Restore"},
		"only CELL remembers":                 {"CELL=prod.2;", "job Restore"},
		"only a directory remembers":          {"on r2 'mkdir /var/lib/bastion/prod.10';", "job Salvage"},
		"only a configuration remembers":      {"CELL=prod.4 send_config r2;", "job Restore"},
		"the last step is typed by hand":      {"CELL=prod.2;", "restore_all prod.backup prod.1"},
		"restore would refuse the number":     {"sed -i s/prod.1/prod.99999/ Restore.sh;", "job Restore"},
		"the number is a date":                {"sed -i s/prod.1/prod.20270106/ Restore.sh;", "job Restore"},
		"a restored cell is installed again":  {allIsLost + "CELL=prod.2;", "job Install"},
		"a cell that was lost is installed":   {allIsLost + "job Install; " + allIsLost, "job Install"},
		"an old configuration would be given": {"CELL=prod.2 send_config r2;", "send_config r2 && did sent"},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			if done := typeIn(t, start+c.past+">$DONE;"+c.job); strings.TrimPrefix(strings.TrimPrefix(done, "make\n"), "verify prod.backup\n") != "" {
				t.Errorf("it does this:\n%s", done)
			}
		})
	}
	t.Run("a higher number is accepted", func(t *testing.T) {
		t.Parallel()
		done := typeIn(t, start+salvaged+"on r1 'mkdir /var/lib/bastion/bad.1800000000'; sed -i s/prod.1/prod.10/ Restore.sh; job Restore")
		if strings.Count(done, "--incarnation 10") != 2 {
			t.Errorf("it does this:\n%s", done)
		}
	})
}

func TestReplacementThatIsTypedAgainAfterTheRemovalRevokesTheOldMember(t *testing.T) {
	t.Parallel()
	if done := typeIn(t, "install; FAIL='^member remove' LISTED='r1 r6'; job Replace a replica"); !strings.Contains(done, "certs revoke r5") {
		t.Errorf("it does only this:\n%s", done)
	}
}

func TestRestoredCellIsFoundedWithTheSamePlan(t *testing.T) {
	t.Parallel()
	done := typeIn(t, "PLAN=--require-proof; job Install; echo >prod.backup; job Restore")
	if strings.Count(done, "init --require-proof") != 5 || strings.Count(done, "--incarnation 1 --require-proof") != 5 {
		t.Errorf("it does this:\n%s", done)
	}
}

func TestFinishingAnUpgradeTwiceKeepsTheFirstBackup(t *testing.T) {
	t.Parallel()
	if done := typeIn(t, "job Finish an upgrade; job Finish an upgrade; ls *.backup >$DONE"); strings.Count(done, "\n") != 2 {
		t.Errorf("the backups are:\n%s", done)
	}
}

// noteSyncs keeps a list of the files that a power cut could not harm. A file joins
// it by being synced, then renamed, and then having its folder synced.
const noteSyncs = `
	export NOTES=$PWD/notes; mkdir $NOTES; touch $NOTES/{synced,renamed,safe}
	sync() {
		for path in $(realpath "$@"); do
			echo $path >>$NOTES/synced
			grep -x "$path/[^/]*" $NOTES/renamed >>$NOTES/safe
		done
		true
	}
	mv() {
		local to=${*: -1} from
		for from in "${@:1:$#-1}"; do
			grep -qx "$(realpath $from)" $NOTES/synced && realpath $([[ -d $to ]] && echo $to/${from##*/} || echo $to) >>$NOTES/renamed
		done
		command mv "$@"
	}
	export -f sync mv
`

func TestRunbookLeavesNothingThatAPowerCutCouldEmpty(t *testing.T) {
	t.Parallel()
	const list = `
		for file in $(find $(realpath machines) -type f); do grep -qx $file $NOTES/safe && echo safe $file || echo harmed $file; done >$DONE`
	done := typeIn(t, noteSyncs+"REPLICAS=r1; job Install; job Add a proxy; job Upgrade"+list)
	if strings.Contains(done, "harmed") || !strings.Contains(done, "usr/local/bin/bastion") || !strings.Contains(done, "proxy.yaml") {
		t.Errorf("after a power cut:\n%s", done)
	}
}
