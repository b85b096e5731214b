# `bastion ls` exited 2 when it could not print

## How it showed

Independent testing of the real programs found it. `bastion ls / >/dev/full` exited 2, which means bad usage. The documents promise 3.

## Cause

It wrote its text by itself, and not through the printer that the other commands use.

## Fix

It uses that printer.

## Test

`TestScripts/results`.

## Cost

None.
