# One bad address ended or delayed an operator's question

## How it showed

Independent testing of the real programs found it. With a revoked former member at the first address, `sessions`, `top`, `slow` and `evict` exited 4, and `holders` gave an administrator empty details. Three hung proxies at the head of the list cost each 6 s.

## Cause

These commands have a dialler of their own, which [an earlier fix](one-untrusted-server-ends-dial.md) missed. It took any refusal as final, and tried one address at a time.

## Fix

It dials the next address after 0.2 s of silence. A refusal is final only if nobody lets it in, and servers that it cannot trust only if they are a majority.

## Test

`TestQuestionPassesBadAddresses`.

## Cost

A caller with bad credentials is refused at every address before it is told.
