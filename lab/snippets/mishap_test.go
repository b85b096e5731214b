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
// In place of a process there is a link, which names the cell that its configuration had when it started.
const standIns = `
	export DONE=$PWD/done FAIL=nothing
	did() { [[ ! "$*" =~ $FAIL ]] && echo "$*" >>$DONE; }
	make() { did make; }; sleep() { :; }; ready() { :; }; runuser() { did "${@:7}"; }
	eval "plain_$(declare -f systemctl)"; systemctl() { { [[ $1 == is-active || $1 == show ]] || did systemctl "$@"; } && plain_systemctl "$@"; }
	running() { [[ -L $1 ]]; }; stop_process() { rm -f $1; }
	start_process() { ln -s "cell $(sed -n 's/^cell\(-name\)\?: //p' $ROOT/etc/bastion/${1#bastion-}.yaml)" $2; }
	bastion() {
		[[ $1 != config ]] || { "$PROGRAM" "$@"; return; }
		did "$@" || return
		case $1 in
		status) echo "${ANSWERS:-$(readlink machines/r1/bastion-replica.pid || echo cell prod)}: master r1" ;;
		roll) BASTION_SERVER_HOST=r1 BASTION_SERVER_ROLE=replica "${@:5}" && BASTION_SERVER_HOST=p1 BASTION_SERVER_ROLE=proxy "${@:5}" ;;
		backup) echo backup >$2 ;;
		certs) [[ $2 != list ]] || printf 'DIRECTORY\ncerts/p1 proxy 2999-01-01\n'; [[ $2 != init || $3 != --dir ]] || cp -r certs $4 ;;
		esac
	}
	on() { [[ $1 != "$DOWN" ]] && ssh "root@$1" "$2" || return 255; }
	export -f did plain_systemctl
	mkdir -p bin certs/{authority/issued,admin,r1,r2,r3,r4,r5,r6,p1}
	for folder in certs/*; do echo old | tee $folder/{ca.crt,tls.crt,revoked} >/dev/null; done
	certify() { base64 <<<"bastion://$1/admin/admin" >certs/admin/tls.crt; }; certify prod
	cat >bin/bastion <<-'END'
		#!/bin/bash
		[[ $1 != --version ]] || { echo "cell versions 1-$(cat $ROOT/newest 2>/dev/null || echo 6)"; exit; }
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
	cmd.Env = append(os.Environ(), "PROGRAM="+filepath.Join(bin, "bastion"))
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
		"the member is not replaced":        {"FAIL='^member replace'", "job Replace a replica", "certs revoke"},
		"the program does not arrive":       {"FAIL=daemon-reload", "job Upgrade", "systemctl restart"},
		"the backup to restore is bad":      {"FAIL=^verify", "job Restore", "systemctl stop"},
		"a restore is typed twice":          {"on r1 'mkdir /var/lib/bastion/prod.1'", "echo >prod.backup; job Restore", "systemctl stop"},
		"an upgrade is half done":           {"echo 7 >machines/r1/newest", "echo >prod.backup; job Restore", "systemctl stop"},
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
		"the number is zero":                  {"sed -i s/prod.1/prod.0/ Restore.sh;", "job Restore"},
		"the number is a date":                {"sed -i s/prod.1/prod.20270106/ Restore.sh;", "job Restore"},
		"the name has no number":              {"sed -i s/prod.1/prod2/ Restore.sh;", "job Restore"},
		"a salvage's name has none":           {"sed -i s/prod.2/prod2/ Salvage.sh;", "job Salvage"},
		"a shortened cell's name has none":    {"sed -i s/prod.3/prod2/ An*.sh;", "job An entry that cannot be applied"},
		"the name does not fit certificates":  {"sed -i s/prod.1/prod2.1/ Restore.sh;", "job Restore"},
		"the certificates have the number":    {"CELL=prod.1; certify prod.1;", "job Salvage"},
		"only a twice numbered one remembers": {"CELL=prod.1; certify prod.1; on r2 'mkdir /var/lib/bastion/prod.1.3';", "restore_all prod.backup prod.1.2"},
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

func TestRunbookRestoresACellThatWasInstalledWithANumberInItsName(t *testing.T) {
	t.Parallel()
	const start = "REPLICAS=r1 CELL=dc.1; certify dc.1; echo >prod.backup; each send_program r1 p1; "
	if done := typeIn(t, start+"restore_all prod.backup dc.1.2 && stop_all && restore_all prod.backup dc.1.3 && echo $CELL >$DONE"); done != "dc.1.3\n" {
		t.Errorf("it does this:\n%s", done)
	}
}

func TestRunbookTakesNoStrayNameForAnIncarnation(t *testing.T) {
	t.Parallel()
	const start = "REPLICAS='r1 r2'; echo >prod.backup; each send_program r1 r2 p1; "
	done := typeIn(t, start+"on r2 'cd /var/lib/bastion && mkdir core.54321 core.7 prod.bak.2027 prod.54321'; send_config r2 && job Restore")
	if strings.Count(done, "--incarnation 1") != 2 {
		t.Errorf("it does this:\n%s", done)
	}
	// This one could be a cell's, so the operator must judge it.
	for _, job := range []string{"job Restore", "send_config r2"} {
		if said := typeIn(t, start+"on r2 'mkdir /var/lib/bastion/prod.2027'; "+job+" 2>>$DONE"); !strings.Contains(said, "prod.2027 in r2:") {
			t.Errorf("%s does not name the directory:\n%s", job, said)
		}
	}
}

// A replica that is running keeps to its cell, whatever its configuration has come to say.
func TestRunbookDoesNotSucceedWhileAnotherCellRuns(t *testing.T) {
	t.Parallel()
	const (
		start = `REPLICAS='r1 r2'; echo >prod.backup
			for m in r1 r2; do send_program $m; send_config $m; on $m 'mkdir /var/lib/bastion/prod'; enable_unit $m bastion-replica; done; send_program p1
			after() { eval "first_$(declare -f $1)"; eval "$1() { first_$1 \"\$@\" && { $2; }; }"; } # FUNCTION COMMANDS
			wake() { on $1 'systemctl start bastion-replica'; }
			`
		report = `; echo "exit $?," $(readlink machines/r?/*.pid) $(sed -n 's/^cell-name:/then/p' machines/r?/etc/bastion/replica.yaml) >$DONE`
		// The exit status, the cells that run, and those that a restart would open.
		restored  = "exit 0, cell prod.1 cell prod.1 then prod.1 then prod.1\n"
		untouched = "exit 1, cell prod cell prod then prod then prod\n"
	)
	for what, c := range map[string]struct{ script, want string }{
		"the machines boot after the stop":    {"after stop_all 'on r1 boot; on r2 boot'; job Restore", restored},
		"a machine boots before it restores":  {"after send_config 'on r2 boot'; job Restore", restored},
		"the machines boot after the restore": {"job Restore && rm machines/*/*.pid && on r1 boot && on r2 boot", restored},
		"a tool starts the old cell":          {"after stop_all 'each wake r1 r2'; job Restore", untouched},
		"it does so once the copies are made": {"after salvage_all 'each wake r1 r2'; job Salvage", untouched},
		"it does so at the last moment":       {"after record_cell 'wake r2'; job Restore", "exit 1, cell prod then prod.1 then prod.1\n"},
		"the last step is typed alone":        {"restore_all prod.backup prod.1", untouched},
		"the old cell runs outside systemd":   {"ANSWERS='cell prod'; job Restore", "exit 1" + restored[len("exit 0"):]},
		"a cell is installed over another":    {"CELL=other; job Install", untouched},
		"one replica is installed alone":      {"CELL=other; job Install; install_replica r1", untouched},
		"another answers after an install":    {"stop_all; ANSWERS='cell prod' CELL=other; job Install", "exit 1, cell other cell other then other then other\n"},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			if got := typeIn(t, start+c.script+report); got != c.want {
				t.Errorf("got  %swant %s", got, c.want)
			}
		})
	}
	t.Run("a disk is replaced with an old name in CELL", func(t *testing.T) {
		t.Parallel()
		if done := typeIn(t, start+"CELL=prod.1 send_config r2; >$DONE; job Replace a disk && did succeeded"); done != "" {
			t.Errorf("it does this:\n%s", done)
		}
	})
	t.Run("a replica is started while its disk is replaced", func(t *testing.T) {
		t.Parallel()
		const mishap = `mv() { [[ $1 != -T ]] || { systemctl start bastion-replica; ln -sfn 'the old disk' $ROOT/bastion-replica.pid; }; command mv "$@"; }; export -f mv; `
		if got := typeIn(t, start+mishap+"job Replace a disk"+report); got != "exit 0"+untouched[len("exit 1"):] {
			t.Errorf("got %s", got)
		}
	})
	t.Run("a proxy is added again with other addresses", func(t *testing.T) {
		t.Parallel()
		if got := typeIn(t, "job Add a proxy; addresses() { echo 10.0.0.6:7400; }; job Add a proxy; readlink machines/p1/*.pid >$DONE"); got != "cell 10.0.0.6:7400\n" {
			t.Errorf("the proxy runs with %s", got)
		}
	})
}

// Once any replica of the new cell has been started, the backup may lack what that cell has acknowledged.
func TestRunbookDoesNotRestoreOverACellThatItLeftUnfinished(t *testing.T) {
	t.Parallel()
	const (
		start = "REPLICAS='r1 r2'; echo >prod.backup; each send_program r1 r2 p1; "
		again = "; FAIL=nothing DOWN= ANSWERS=; ready() { :; }; >$DONE; sed -i s/prod.1/prod.2/ Restore.sh; job Restore"
		// As in a new shell, CELL is out of date.
		finish = "; cp $DONE again; CELL=prod; finish_restore && may_restore prod.2 && echo $(cat again) $CELL, $(readlink machines/r?/*.pid) >$DONE"
	)
	for what, mishap := range map[string]string{
		"the proxy does not answer": "DOWN=p1 job Restore",
		"a replica is not ready":    "ready() { [[ $1 != r2 ]]; }; job Restore",
		"status fails":              "FAIL=^status job Restore",
		"the shell is lost":         `(enable_unit() { on $1 "systemctl start $2"; exit; }; job Restore)`,
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			if done := typeIn(t, start+mishap+again+finish); done != "verify prod.backup prod.1, cell prod.1 cell prod.1\n" {
				t.Errorf("it does this:\n%s", done)
			}
		})
	}
	t.Run("an earlier failure starts nothing, and can be restored over", func(t *testing.T) {
		t.Parallel()
		const mishap = `runuser() { [[ $ROOT$* != *r2*'incarnation 1'* ]]; }; job Restore; finish_restore; grep enable $DONE && exit`
		if done := typeIn(t, start+mishap+again+" && echo $CELL >$DONE"); done != "prod.2\n" {
			t.Errorf("it does this:\n%s", done)
		}
	})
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

func TestRunbookSyncsThatAReplicaIsDisabledBeforeItStopsIt(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `sync() { [[ $* != *multi-user.target.wants* ]] || did sync; }; stop_replica r1`)
	if done != "systemctl disable bastion-replica\nsync\nsystemctl stop bastion-replica\n" {
		t.Errorf("it does this:\n%s", done)
	}
}

func TestRunbookLeavesNothingThatAPowerCutCouldEmpty(t *testing.T) {
	t.Parallel()
	const list = `
		for file in $(find $(realpath machines) -type f); do grep -qx $file $NOTES/safe && echo safe $file || echo harmed $file; done >$DONE`
	done := typeIn(t, noteSyncs+"REPLICAS=r1; job Install; job Add a proxy; job Upgrade"+list)
	if strings.Contains(done, "harmed") || !strings.Contains(done, "usr/local/bin/bastion") || !strings.Contains(done, "proxy.yaml") {
		t.Errorf("after a power cut:\n%s", done)
	}
}

func TestRunbookSalvagesWhatItSetAsideOfThisCell(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `install
		echo '{"cell":"prod"}' | on r2 'cd /var/lib/bastion && mkdir -p bad.1/quarantine/q && cat >bad.1/BASTION'
		echo '{"cell":"earlier"}' | on r2 'cd /var/lib/bastion && mkdir bad.2 && cat >bad.2/BASTION'
		head -c 9 /dev/zero | on r2 'cd /var/lib/bastion && mkdir bad.3 && cat >bad.3/BASTION'
		job Salvage`)
	for dir, isWanted := range map[string]bool{"prod": true, "bad.1": true, "bad.1/quarantine/q": true, "bad.2": false, "bad.3": true} {
		if strings.Contains(done, "r2 backup --data "+dir+" ") != isWanted {
			t.Errorf("should %s be saved: %v; it does this:\n%s", dir, isWanted, done)
		}
	}
}
