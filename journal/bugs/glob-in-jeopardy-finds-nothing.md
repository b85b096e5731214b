# In jeopardy `fs.Glob` found nothing, and gave no error

## How it showed

Found by an independent review.

`fs.Glob` over `cellfs` returned no matches and a nil error while the session was in jeopardy.

## Cause

Unless a file system has a `Glob` of its own, `fs.Glob` ignores every error from reading a directory.

## Fix

`cellfs.FS` has a `Glob`, which fails on any error that is not an answer about the tree. As on a disk, it skips what is absent, forbidden or not a directory.

## Test

`TestGlobFailsIfItCannotKnow` in `cellfs`.

## Cost

None.
