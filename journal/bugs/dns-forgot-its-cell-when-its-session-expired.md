# `bastion dns` forgot where its cell was when its session expired

## How it showed

Independent testing of the real programs found it. The replica in `--cell` had died, and the server had moved to another. After a pause of 20 s its session expired, and it answered SERVFAIL from then on. If another cell had taken that address, it answered with that cell's members.

## Cause

It opened each session with `Dial`, which knows only the given addresses.

## Fix

It uses `Redial`, which keeps to the cell and knows its present servers. A first fix fell back on `Dial` when the given addresses led to another cell, so as to follow a restore. That would have kept the wrong answer whenever its own cell was out of reach.

## Test

`TestNextSessionIsWithTheSameCell`.

## Cost

After a restore `bastion dns` must be restarted, as proxies must. Its log says so.
