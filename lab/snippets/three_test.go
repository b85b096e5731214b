package snippets

import (
	"strings"
	"testing"
)

// fails runs a command that must fail, and say why.
const fails = `fails() { local said; if said=$("${@:2}" 2>&1); then false; fi; echo "$said"; [[ $said == *"$1"* ]]; }`

// rollStopsAtAFailure checks that a release which the replicas refuse reaches one of them, and no proxy, whose clients would lose their sessions.
const rollStopsAtAFailure = `
	fails 'no server "r9"' bastion roll r1 r9 --timeout 1m -- touch touched; [[ ! -e touched ]]
	fails 'with 0 of 3 done' bastion roll replicas --timeout 1m -- sh -c 'echo >>touched; false'; [[ $(wc -l <touched) == 1 ]]; rm touched
	until [[ -e touched ]]; do fails '' bastion roll replicas --timeout 3s -- sh -c 'echo >>touched'; done # which restarts nothing
	[[ $(wc -l <touched) == 1 ]]; rm touched
	until [[ -e touched ]]; do # a stall of this machine may use up so short a timeout before the first replica
		fails '' bastion roll --timeout 3s -- bash -c 'echo $BASTION_SERVER_NAME >>touched; ssh root@$BASTION_SERVER_HOST "systemctl stop bastion-$BASTION_SERVER_ROLE"'
	done
	fails 'no server was touched' bastion roll --timeout 1s -- sh -c 'echo >>touched'
	[[ $(wc -l <touched) == 1 && $(<touched) == r? ]]
	start_replica $(<touched)`

const replacementStopsAtAFailure = `
	fails 'no member "r9"' bastion member replace r9 r6=${IP[r6]}:7400 --timeout 1m
	fails 'another name' bastion member replace r5 r5=${IP[r6]}:7400
	fails '' bastion member replace r5 r6=${IP[r6]}:7400 --timeout 1s # which has not been started
	bastion handover r5 --timeout 1m`

func TestRunbookUpgradesAndReplacesOnThreeReplicas(t *testing.T) {
	t.Parallel()
	page := readText(t, "docs/runbook.md")
	job := func(title string) string {
		_, section, _ := strings.Cut(page, "\n## "+title+"\n")
		return blocksOf(section)[0].text + succeeded
	}
	scene := func(title string) string {
		return scenes[title].before + "\n" + job(title) + "\n" + scenes[title].after
	}
	runOnMachines(t, fails, job("Before each job"), `REPLICAS="r1 r2 r5"; BASTION_CELL=$(addresses)`,
		job("Install"), scene("Let a service in"), scene("Add a proxy"),
		scene("Upgrade"), rollStopsAtAFailure, `each ready $REPLICAS`,
		replacementStopsAtAFailure, scene("Replace a replica"),
		job("Replace a replica"), // typed again after the swap, it must still come as far as the revocation
		holderIsWell)
}
