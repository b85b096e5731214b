# Commands misread a number, and misprinted an address

**Found by** an independent test of the manual, which left them as leads. We reproduced the first three on the real program.

| how it showed | cause | fix | test |
|---|---|---|---|
| `--if-generation 010` meant 8, as did any other number. | The flag library reads octal. | Digits are decimal. | `TestANumberWithLeadingZerosIsDecimal` |
| `group -w` printed an address with a space as two members. `leader -w` printed one with a newline as two leaders. | Addresses were printed as they were. | One that has the separator is quoted. A last newline is dropped. | `TestOneAddressIsNeverPrintedAsTwo` |
| With `cell: prod @ ADDR` in a config file, a job of `lock` could not run `bastion`. | Spaces round the name counted in the comparison with `BASTION_CELL`. | They do not. | `TestSpacesRoundACellsNameMeanNothing` |
| A frozen `lock` said that it had killed a job which had ended. | It cannot know. | It says "unless it had ended". | None; only the words changed |
| A later test: `0_10` still meant 8. | Only plain digits were made decimal. | So are those with `_` or `+`. | `TestNoNumberIsReadAsOctal` |
| A later test: the address `? x` looked like an error. | Only separators were quoted. | So is a first `?` or `"`. | `TestNoAddressPassesForAnErrorOrForAnother` |
| A later test: `rm -r` beside a hidden directory said only "is not empty". | Its last step lacked the others' words. | It says that it has deleted a part, and how many nodes are hidden. | `TestRemovalThatLeavesAHiddenNodeSaysSo` |

**Cost.** None.
