#!/usr/bin/env bash
# Usage: build-against.sh COMMIT DIR
# Leaves in DIR the bastion of a commit, and the working tree's bastion-lab linked with that commit's client.
# Two commits are then measured by one lab, and its own gains are not counted as theirs.
set -euo pipefail
if [ $# -ne 2 ]; then
	echo "usage: $0 COMMIT DIR" >&2
	exit 2
fi
mkdir -p "$2"
out=$(realpath "$2")
cd "$(dirname "$0")/.."

tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "$1" | tar -xC "$tree"
rm -r "$tree/lab"
cp -r lab "$tree"
[ -e "$tree/internal/prefetch/set.go" ] || cp -r internal/prefetch "$tree/internal"

tags=against
grep -qs '^func WithZone' "$tree"/*.go || tags+=,noterms
grep -qs ') WatchAll(' "$tree"/*.go || tags+=,channels
grep -qs 'Revalidated  *uint64' "$tree"/*.go || tags+=,novoids
go build -C "$tree" -buildvcs=false -o "$out/bastion" ./cmd/bastion
go build -C "$tree/lab" -buildvcs=false -mod=mod -tags "$tags" -o "$out/bastion-lab" ./cmd/bastion-lab
