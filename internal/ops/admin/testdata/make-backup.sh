#!/bin/bash
# make-backup.sh PROGRAM FILE has PROGRAM back up a small cell with one of everything.
set -eu
bastion=$1 dir=$(mktemp -d)
trap 'for job in $(jobs -p | sort -rn); do kill $job; wait $job || true; done; rm -r "$dir"' EXIT
export BASTION_CELL=127.0.0.1:${PORT:=7400}
replica=(--cell-name old --name r1 --members r1=$BASTION_CELL --data "$dir/r1")
$bastion init "${replica[@]}"
$bastion serve "${replica[@]}" &
$bastion put /small hello
$bastion put /dir/large "$(printf 'large%.0s' {1..200})"
if $bastion help | grep -qw acl; then # the earliest program has none of these
  $bastion put /acl/team alice
  $bastion put /private secret
  $bastion acl set /private --read team --write team
  $bastion quota set alice --files 7
  $bastion elect /leader somebody -- sleep 60 &
fi
$bastion lock /held -- sleep 60 &
$bastion watch /small &
sleep 2
$bastion backup "$2"
