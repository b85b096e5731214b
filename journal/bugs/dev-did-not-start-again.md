# `dev` did not start on its own directory

## How it showed

Found by an independent test of the operator's tools. In a new container, or after `member remove`, a second `bastion dev` waited out its timeout and exited 3.

## Cause

It vouched for expired logs, but not for replicas whose witnesses were in another `/dev/shm`. It waited for removed replicas to be ready.

## Fix

It vouches in both cases, since it has locked the directory that holds every disk. It does not wait for a replica that a serving cell does not list.

## Test

`TestDevStartsAwayFromItsWitnesses`, `TestDevStartsWithoutTheMembersThatWereRemoved`.

## Cost

A copy of the directory now starts on another machine too, with the same cell id.
