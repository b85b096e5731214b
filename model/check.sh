#!/usr/bin/env bash
# Checks the models: lease.pml, session.pml, extension.pml, timekeepers.pml, dates.pml, job.pml, cache.pml, wide.pml, notice.pml, stages.pml, shards.pml, rights.pml and zookeeper.pml with Spin, and identity/ and effects/ with their own checkers.
#
#   check.sh                 the quick, reach and broken runs of runs.txt
#   check.sh TIER            the runs of one tier, such as deep
#   check.sh TIER MODEL ...  one run, written as a line of runs.txt
#
# JOBS is how many to run at once.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

if ! command -v spin >/dev/null; then
	echo "Spin is not installed: on Debian, apt-get install spin" >&2
	exit 1
fi

if (($# < 2)); then
	cores=$(nproc)
	grep -E "^(${1:-quick|reach|broken}) " "$here/runs.txt" | xargs -L1 -P"${JOBS:-$((cores < 4 ? cores : 4))}" "$0"
	exit
fi

tier=$1 model=$2
shift 2
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
cd "$dir"

# Each of these leaves its output in the file called report. If the outcome is
# the expected one, it prints that in a line; if not, it fails.

check_identity() {
	go run -C "$here/identity" . "${@/#/-}" >report && tail -1 report
}

check_effects() {
	go run -C "$here/effects" . "${@/#/-}" >report 2>&1 || true
	if [[ $tier == broken ]]; then grep '^violated' report; else grep '^safe in all' report; fi
}

check_lease() { check_with_spin "$@"; }
check_session() { check_with_spin "$@"; }
check_extension() { check_with_spin "$@"; }
check_timekeepers() { check_with_spin "$@"; }
check_notice() { check_with_spin "$@"; }
check_rights() { check_with_spin "$@"; }
check_job() { check_with_spin "$@"; }
check_dates() { check_with_spin "$@"; }
check_shards() { check_with_spin "$@"; }
check_zookeeper() { check_with_spin "$@"; }
# Breadth first, because its states are all within a few dozen steps, but a depth-first search goes millions deep.
check_cache() { order=-DBFS check_with_spin "$@"; }
check_wide() { order=-DBFS check_with_spin "$@"; }
check_stages() { order=-DBFS check_with_spin "$@"; }

check_with_spin() {
	cp "$here/$model.pml" "$here/symmetry.h" .
	# Most broken runs take longer to compile than to search.
	case $tier in
	broken) optimise=-O1 megabytes=1500 slots=22 ;;
	quick) optimise=-O2 megabytes=1500 slots=23 ;;
	*) optimise=-O2 megabytes=12000 slots=26 ;;
	esac
	if [[ $tier == broken && ($model == cache || $model == wide || $model == stages || $model == notice || $model == rights || $model == zookeeper) ]]; then
		optimise=-O0
	fi
	spin "${@/#/-D}" -a "$model.pml" >report || return
	# Every step uses global variables, so partial-order reduction has nothing to reduce.
	cc $optimise -w -DSAFETY -DNOREDUCE ${order:-} -DMEMLIM=$megabytes -o pan pan.c || return
	./pan -n -m1000000 -w$slots >report || return

	if [[ $tier == broken ]]; then
		grep -q 'assertion violated' report && echo "violated, as it should be"
	else
		grep -q 'errors: 0' report && ! grep -qE 'not completed|too small|MEMLIM' report &&
			awk '/states, stored/ { print "safe in all", $1, "states" }' report
	fi
}

if outcome=$("check_$model" "$@"); then
	echo "ok    $model $*: $outcome (${SECONDS}s)"
else
	cat report
	echo "FAIL  $tier $model $*"
	exit 1
fi
