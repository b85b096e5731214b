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
		"r1 has zone: east": true, "r1 has data: /mnt/prod": true, "r1 has zookeeper: 10.0.0.1:2181\r\n": true, "r1 has members: r1=": true, "stale": false, "r1 has cell-name: \"prod\" # ours": true,
		"r6 has zone: west": true, "r6 has zone: east": false, "r6 has zookeeper: 10.0.0.6:2181\r\n": true, "r6 has data: /mnt": false,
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

func TestUpgradeLeavesAChangedUnitAsItIs(t *testing.T) {
	t.Parallel()
	for _, added := range []string{`Environment=BASTION_RAISE_AFTER=never\n`, `ReadWritePaths=/srv/fast\n`, `Environment=A=1\\\r\n#  A=2\\\n  B=2`, `# ours\n`} {
		done := typeIn(t, `install; unit=machines/r1/etc/systemd/system/bastion-replica.service
			printf '`+added+`' >>$unit; cp $unit had; job Upgrade; job Upgrade 2>>$DONE; cmp had $unit && cmp deploy/bastion-replica.service $unit.shipped && did kept`)
		wantDone(t, done, map[string]bool{"stays as it is": true, "systemctl restart bastion-replica": true, "kept": true})
	}
}

func TestUpgradeReplacesAUnitThatNobodyHasChanged(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `install; unit=machines/r1/etc/systemd/system/bastion-replica.service
		echo 'of the last release' | tee $unit >$unit.shipped; job Upgrade; cp $unit $DONE`)
	if done != readText(t, "deploy/bastion-replica.service") {
		t.Errorf("the unit is:\n%s", done)
	}
}

// runsWith stands a real process in for a server, so that it has a command line and an environment.
const runsWith = `runs_with() { # MACHINE ROLE VARIABLE FLAG...
		mkfifo $1.in $1.up; env "$3" bash -c 'exec 3<>$0.in; echo >$0.up; read -t 60 <&3' $1 "${@:4}" >&- 2>&- &
		read <$1.up; trap "kill $!" EXIT
		eval "unseen_$(declare -f of_process)"
		eval "of_process() { [[ \$1 != $1 ]] || { process=/proc/$! bash -c \"\$3\"; return; }; unseen_of_process \"\$@\"; }"
	}
	install; echo >prod.backup
	`

func TestRestoreFailsWhereAServerDoesNotGoByItsFile(t *testing.T) {
	t.Parallel()
	const replica, proxy = " --config /etc/bastion/replica.yaml", " --config=/etc/bastion/proxy.yaml"
	for server, want := range map[string]struct{ stops, succeeds bool }{
		"r2 replica BASTION_RAISE_AFTER=never" + replica:          {true, true},
		"r2 replica BASTION_CONFIG=/etc/bastion/replica.yaml":     {true, true},
		"r2 replica BASTION_DATA=/mnt/prod" + replica:             {false, false},
		"r2 replica A=1 --members r2=old:7400" + replica:          {false, false},
		"r2 replica A=1 --config /etc/ours.yaml":                  {false, false},
		"p1 proxy BASTION_CELL= --cell-name prod" + proxy:         {true, true},
		"p1 proxy BASTION_CELL=10.9.9.9:7400" + proxy:             {true, false},
		"p1 proxy A=1 --cell=10.9.9.9:7400,10.0.0.1:7400" + proxy: {true, false},
	} {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			done := typeIn(t, runsWith+"runs_with "+server+"; job Restore && did succeeded")
			wantDone(t, done, map[string]bool{"systemctl stop": want.stops, "succeeded": want.succeeds})
		})
	}
}

func TestUpgradeFailsWhereAServerRunsAnotherProgram(t *testing.T) {
	t.Parallel()
	done := typeIn(t, runsWith+"runs_with r1 replica A=1; BASTION_SERVER_HOST=r1 BASTION_SERVER_ROLE=replica upgrade_server 2>>$DONE")
	wantDone(t, done, map[string]bool{"correct its unit": true, "systemctl restart": false})
}

func TestRestoreChangesOnlyTheLinesThatNameTheCell(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `REPLICAS=r1; each send_program r1 p1; echo >prod.backup; cd machines
		printf '# ours\r\n"cell-name": prod # main\r\n\r\nname: r1\r\nmembers: {r1: "10.0.0.1:7400"}\r\ndata: >\r\n  %s\r\nhttp:   :7410\r\n' $PWD/r1/var/lib/bastion/prod >r1/own.yaml
		chmod 640 r1/own.yaml; ln -s ../../own.yaml r1/etc/bastion/replica.yaml
		printf '\xef\xbb\xbf"cell" :\r\n- 10.9.9.9:7400\r\nzone: east\r\n' >p1/etc/bastion/proxy.yaml
		cd ..; moved() { [[ -f /dev/stdin ]] && cat || sed -E "\\#$ROOT#!s#(^|[ =>])/(etc|var|usr)/#\1$ROOT/\2/#g"; }
		ANSWERS='cell prod.1'; job Restore && { stat -c %a machines/r1/own.yaml; cat machines/r1/etc/bastion/replica.yaml machines/p1/etc/bastion/proxy.yaml; } >$DONE`)
	const want = "640\n# ours\r\ncell-name: prod.1 # main\r\n\r\nname: r1\r\nmembers: {r1: \"10.0.0.1:7400\"}\r\ndata: /var/lib/bastion/prod.1\r\nhttp:   :7410\r\n" +
		"\ufeffcell: 10.0.0.1:7400\r\nzone: east\r\n"
	if done != want {
		t.Errorf("the files are %q", done)
	}
}

func TestRestoreLeadsTheProxiesToTheNewCell(t *testing.T) {
	t.Parallel()
	for had, want := range map[string]string{
		`\n  - 10.9.9.9:7400\n  - lb:7400`:        "",
		` "prod@10.9.9.9:7400, lb:7400" # ours`:   "prod.1@",
		` 0123456789abcdef@10.9.9.9:7400,lb:7400`: "0123456789abcdef@",
	} {
		done := typeIn(t, `REPLICAS=r1; each send_program r1 p1; printf 'cell:`+had+`\nzone: east\n' | send_text p1 /etc/bastion/proxy.yaml
			echo >prod.backup; job Restore; cp machines/p1/etc/bastion/proxy.yaml $DONE`)
		if strings.Replace(done, " # ours", "", 1) != "cell: "+want+"10.0.0.1:7400,lb:7400\nzone: east\n" {
			t.Errorf("%s has become:\n%s", had, done)
		}
	}
}

func TestReplacedDiskStaysWhereItsLinkLeads(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `install; on r2 'cd /var/lib && mv bastion/prod disk && ln -s ../disk bastion/prod && touch disk/log'
		job Replace a disk && cd machines/r2/var/lib/bastion && echo $(readlink prod) $(ls prod/ || echo gone), $(ls bad.*/) >$DONE`)
	if done != "../disk , log\n" {
		t.Errorf("got %s", done)
	}
}

const ownDataName = `install
	on r2 'mv /var/lib/bastion/{prod,data} && sed -i "s,^data:.*,data: /var/lib/bastion/data/ # ours," /etc/bastion/replica.yaml'
	echo '{"cell":"prod"}' | on r2 'cat >/var/lib/bastion/data/BASTION'
	`

func TestSalvageFindsADirectoryThatIsNotNamedForTheCell(t *testing.T) {
	t.Parallel()
	wantDone(t, typeIn(t, ownDataName+`job Salvage`), map[string]bool{"r2 backup --data data ": true})
}

func TestSalvageTriesTheConfiguredDirectoryThoughItHasLostItsLabel(t *testing.T) {
	t.Parallel()
	wantDone(t, typeIn(t, ownDataName+`on r2 'rm /var/lib/bastion/data/BASTION'; job Salvage`), map[string]bool{"r2 backup --data data ": true})
}

func TestSalvageRefusesDataThatItWouldNotFind(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{`data: /mnt/prod # was /var/lib/bastion/prod`, `\x22data\x22: /mnt/prod`, `data: /var/lib/bastion/a b`, `data:\n  /mnt/prod`} {
		done := typeIn(t, `install; on r2 'sed -i "s,^data:.*,`+setting+`," /etc/bastion/replica.yaml'; job Salvage 2>>$DONE`)
		wantDone(t, done, map[string]bool{"mount or link": true, "systemctl stop": false, "backup --data": false})
	}
}

func TestReplacedDiskStaysInItsOwnFolder(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `install; on r2 'cd /var/lib/bastion && mkdir ssd && touch prod/log && mv prod ssd && sed -i "/^data:/s,/prod,/ssd/prod," /etc/bastion/replica.yaml'
		job Replace a disk && cd machines/r2/var/lib/bastion && echo $(ls ssd/prod), $(ls ssd/prod.bad.*), $(ls bad.*/) >$DONE`)
	if done != ", log, log\n" {
		t.Errorf("got %s", done)
	}
}

func TestReplacedDiskNeedNotBeNamedForTheCell(t *testing.T) {
	t.Parallel()
	if done := typeIn(t, ownDataName+`job Replace a disk && ls machines/r2/var/lib/bastion/bad.* >$DONE`); done != "BASTION\n" {
		t.Errorf("got %s", done)
	}
}

func TestReplacingAMountedDiskStopsNothing(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `install; mountpoint() { :; }; export -f mountpoint; job Replace a disk 2>>$DONE`)
	wantDone(t, done, map[string]bool{"mount an empty one": true, "systemctl stop": false})
}

func TestNoSalvageStopsACellOfWhichItWouldSkipAMachine(t *testing.T) {
	t.Parallel()
	_, chooseACopy, _ := strings.Cut(readText(t, "docs/runbook.md"), "**To choose a copy:**")
	_, chooseACopy, _ = strings.Cut(chooseACopy, "Run `")
	chooseACopy, _, _ = strings.Cut(chooseACopy, "`")
	const otherCell = "s,^cell-name:.*,cell-name: other,"
	for _, test := range []struct{ job, edit string }{
		{chooseACopy, ""},
		{chooseACopy, "s,^data:.*,data: /mnt/prod,"},
		{"job Salvage", otherCell},
		{"job An entry that cannot be applied", otherCell},
	} {
		done := typeIn(t, `install; on r2 'sed -i "`+test.edit+`" /etc/bastion/replica.yaml'; `+test.job)
		wantDone(t, done, map[string]bool{"systemctl stop": test.edit == "", "r2 backup --data": test.edit == ""})
	}
}

// smallRoot has r2's data on a disk of its own, and no room in /var/lib/bastion.
const smallRoot = `install; echo >prod.backup
	on r2 'cd /var/lib && mkdir ssd && mv bastion/prod ssd && ln -s /var/lib/ssd/prod bastion && seq 10000 >ssd/prod/log'
	df() { printf 'Avail\n0\n'; }; stat() { [[ -L ${@: -1} ]] && echo 2 || echo 1; }; export -f df stat
	`

func TestRestoreOntoASmallerDiskStopsNothing(t *testing.T) {
	t.Parallel()
	wantDone(t, typeIn(t, smallRoot+`job Restore 2>>$DONE`), map[string]bool{"link an empty directory": true, "systemctl stop": false})
}

func TestRestoreUsesALinkOnlyToAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	for place, isUsed := range map[string]bool{"mkdir new": true, "mkdir new && touch new/.log": false, "true": false} {
		done := typeIn(t, smallRoot+`on r2 'cd /var/lib/ssd && `+place+` && ln -s /var/lib/ssd/new ../bastion/prod.1'; job Restore`)
		wantDone(t, done, map[string]bool{"systemctl stop": isUsed, "restore -": isUsed})
	}
}

func TestSalvageLeavesOutTheFolderThatHoldsTheData(t *testing.T) {
	t.Parallel()
	done := typeIn(t, `install; on r2 'mkdir /var/lib/bastion/prod/data && sed -i "/^data:/s,$,/data," /etc/bastion/replica.yaml'; job Salvage`)
	wantDone(t, done, map[string]bool{"r2 backup --data prod/data ": true, "r2 backup --data prod ": false})
}

func TestRestoreAfterEmptiedDisksMeasuresTheBackup(t *testing.T) {
	t.Parallel()
	done := typeIn(t, smallRoot+`rm machines/r2/var/lib/ssd/prod/log; seq 1000000 >prod.backup
		df() { printf 'Avail\n1000\n'; }; job Restore`)
	wantDone(t, done, map[string]bool{"systemctl stop": false, "restore -": false})
}

// besideOldData has 1,000 KiB free on each machine's only disk, and a backup whose files need $ROOM bytes.
const besideOldData = `install; echo >prod.backup; df() { printf 'Avail\n1000\n'; }; export -f df
	eval "plain_$(declare -f bastion)"; bastion() { plain_bastion "$@" && { [[ $1 != verify ]] || echo "{\"bytes\":1,\"room\":$ROOM}"; }; }
	`

func TestRestoreBesideTheOldDataNeedsRoomForLocks(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]map[string]bool{
		"ROOM=1024000; job Restore":               {"restore -": true, "--over-cap": false},
		"ROOM=1030000; job Restore 2>>$DONE":      {"systemctl stop": false, "OVER_CAP=yes": true},
		"ROOM=1030000; OVER_CAP=yes; job Restore": {"--over-cap": true},
		"ROOM=1030000; job Salvage 2>>$DONE":      {"restore -": false, "OVER_CAP=yes": true},
	} {
		wantDone(t, typeIn(t, besideOldData+script), want)
	}
}
