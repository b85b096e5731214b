#!/usr/bin/env bash
# Usage: make.sh PROGRAM COMMIT
# Has the program that was built from a commit fill a cell of three, and kills the cell with a lock held.
# Leaves COMMIT.backup, and the directories in COMMIT.zip. Never make them again with a later program.
set -euo pipefail
bastion=$1 out=$(cd "$(dirname "$0")" && pwd)/$2 dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
cd "$dir"
"$bastion" dev --dir . --replicas 3 --port "${PORT:-7400}" &
dev=$!
until [[ -f cell.json ]]; do sleep 0.1; done
BASTION_CELL=$(jq -r .cell cell.json)
export BASTION_CELL
mapfile -t directories < <(jq -r '.processes[].data' cell.json)

"$bastion" put /small hello
printf 'x%.0s' {1..3000} | "$bastion" put /dir/large
"$bastion" put /acl/team alice
"$bastion" put /private secret
"$bastion" acl set /private --read team
# Each locked file is left with its last sequencer in it.
long=/$(printf 'l%.0s' {1..200})
"$bastion" lock "$long" -- sh -c '"$0" put "$1" "$BASTION_SEQUENCER"' "$bastion" "$long"
for i in {0..99}; do "$bastion" put "/many/$i" "$i"; done
sleep 40 # so that the stores have all that, and only the logs have the rest
"$bastion" lock /held -- sh -c '"$0" put /held "$BASTION_SEQUENCER"; sleep 20' "$bastion" &
holder=$!
for i in {100..199}; do "$bastion" put "/many/$i" "$i"; done
"$bastion" backup "$out.backup"

jq '.processes[].pid' cell.json | xargs kill -9
kill $dev $holder || true
wait
python3 -m zipfile -c "$out.zip" "${directories[@]}"
