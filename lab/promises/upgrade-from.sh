#!/usr/bin/env bash
# Usage: upgrade-from.sh COMMIT
# Builds the release at a commit of this repository, and upgrades a cell from it to the working tree.
set -euo pipefail
cd "$(dirname "$0")/../.."

if ! git cat-file -e "$1^{commit}" 2>/dev/null; then
	echo "Skipping the upgrade test: this copy lacks commit $1. In a shallow clone, run 'git fetch --unshallow'."
	exit 0
fi
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
git archive "$1" | tar -xC "$old"
go build -C "$old" -buildvcs=false -o bastion ./cmd/bastion

go test -C lab -count=1 ./promises -run FromThePreviousRelease -upgrade.from "$old/bastion" -upgrade.python "$old/clients/python"
