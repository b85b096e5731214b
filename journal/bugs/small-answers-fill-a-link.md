# Enough small answers closed a link

## How it showed

Found by an independent review, and then shown in a test: 300,000 answers of 4,000 bytes, for a proxy that was slow to read them, closed the link that all its clients share.

## Cause

[A link that is far behind](one-client-breaks-a-shared-link.md) shed only answers of over 4 KiB. Watchers are answered without credit, and each watcher of a directory can ask for a page of its own.

## Fix

Once the link is half as far behind again, at 96 MiB, it sheds every answer that is larger than the refusal.

## Test

`TestAFloodOfSmallAnswersDoesNotFillALink`.

## Cost

While a link is that far behind, everybody's small reads through it are sent again too.
