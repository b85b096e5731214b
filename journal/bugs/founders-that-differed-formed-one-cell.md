# Founders that differed in `--replace` formed one cell

Found by an independent test of the operator's tools (N72). One founder had `--as-copy` and two `--replace`. As disks were replaced the ancestry was lost, and the id that every client had led nowhere.

**Cause.** The ancestors were added after the founders' hash was made. The members' addresses were not in that hash either.

**Fix.** One function, `FoundOptions.hash`, covers all that founders must share, now with the addresses and the first and last ancestor. Those two give the lasting id. The ids between may differ, and are passed on as before.

**Test.** `TestFoundersThatDifferInAnySettingFormNoCell`.

**Cost.** Founders that were prepared by 0.8 and by this release no longer form a cell together, and say so. That was so for a restore already.

**Not mended.** A cell that 0.8 has founded so stays as it is.
