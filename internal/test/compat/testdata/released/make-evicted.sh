#!/usr/bin/env bash
# Usage: make-evicted.sh PROGRAM
# Has the program of 926fc777 log what no later one would: members without ids, and a grant to an evicted session.
set -euo pipefail
bastion=$1 out=$(cd "$(dirname "$0")" && pwd)/926fc777-evicted dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
cd "$dir"
"$bastion" dev --dir . --replicas 5 --port "${PORT:-7400}" &
dev=$!
until [[ -f cell.json ]]; do sleep 0.1; done
BASTION_CELL=$(jq -r .cell cell.json)
export BASTION_CELL

"$bastion" handover r1
"$bastion" member remove r5
"$bastion" lock /held -- sleep 4 &
sleep 1
"$bastion" lock /held -- true &
waiter=$!
sleep 1
kill -STOP $waiter
"$bastion" evict --no-wait "$("$bastion" holders --json /held | jq -r '.claims[1].session.id')"
sleep 3
"$bastion" put /after eviction

jq '.processes[].pid' cell.json | xargs kill -9 || true
kill -9 $waiter
kill $dev
wait
python3 -m zipfile -c "$out.zip" data/r1
