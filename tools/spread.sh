#!/usr/bin/env bash
# Usage: go test -exec 'spread.sh JOBS' PACKAGE...
# Runs each of a package's tests in a process of its own, so many at once. Unlike t.Parallel, that suits tests which measure the heap.
set -euo pipefail
jobs=$1
shift
if [[ $* == *-test.run=* ]]; then # the caller's choice of tests stands
	exec "$@"
fi

run_one() { # TEST PROGRAM FLAG...
	local said
	said=$("${@:2}" "-test.run=^$1\$" 2>&1) || { printf '%s\nFAIL: %s\n' "$said" "$1" && return 1; }
	[[ $said == PASS ]] || echo "$said"
}
export -f run_one
"$1" -test.list '^(Test|Fuzz|Example)' | xargs -P "$jobs" -I{} bash -c 'run_one "$@"' - {} "$@"
