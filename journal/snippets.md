# Testing the docs

Before this test the README's shell block ran `./backup.sh`, which does not exist, and its Go block would not have compiled.

**Go blocks must be excerpts of files that are compiled.** To compile the blocks themselves, each would need imports and error handling that
a reader does not want, or a hidden preamble. An excerpt needs no markup, and the Example that it comes from is run as well. The weakness is
that `// ...` can skip something that matters.

**Shell blocks are run unless they say otherwise**, and a block with no language fails, so none escapes by being forgotten. Those that take
minutes, or need other machines, are parsed, and each use of our programs in them is run with `--help` added, which cobra answers only once
the flags have parsed. That does not check the number of arguments. Output, in `text` blocks, is not checked at all.

The test is in the lab's module, since it needs both programs and a shell parser that users should not have to download.
