#!/usr/bin/env bash
# Checks the models with Spin.
#
#   check.sh                 the quick and the broken runs of runs.txt
#   check.sh deep            its deep runs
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
	grep -E "^(${1:-quick|broken}) " "$here/runs.txt" | xargs -L1 -P"${JOBS:-$((cores < 4 ? cores : 4))}" "$0"
	exit
fi

tier=$1 model=$2
shift 2
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
cd "$dir"
cp "$here/$model.pml" "$here/symmetry.h" .

# Most broken runs take longer to compile than to search.
case $tier in
broken) optimise=-O1 megabytes=1500 slots=22 ;;
quick) optimise=-O2 megabytes=1500 slots=23 ;;
*) optimise=-O2 megabytes=7000 slots=26 ;;
esac
spin "${@/#/-D}" -a "$model.pml"
# With one process, partial-order reduction has nothing to reduce.
cc $optimise -w -DSAFETY -DNOREDUCE -DMEMLIM=$megabytes -o pan pan.c
./pan -n -m1000000 -w$slots >report

states=$(awk '/states, stored/ { print $1 }' report)
if [[ $tier == broken ]] && grep -q 'assertion violated' report; then
	echo "ok    $model $*: violated, as it should be"
elif [[ $tier != broken ]] && grep -q 'errors: 0' report && ! grep -qE 'not completed|too small|MEMLIM' report; then
	echo "ok    $model $*: safe in all $states states (${SECONDS}s)"
else
	cat report
	echo "FAIL  $tier $model $*"
	exit 1
fi
