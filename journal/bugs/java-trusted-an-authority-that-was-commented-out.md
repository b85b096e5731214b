# Java trusted an authority that was commented out

**Found by** an independent test of the clients in the field, on release 0.8.

**How it showed.** With `# ` before each line of an old authority in `ca.crt`, Go and Python refused its servers, and Java connected to them.

**Cause.** Java found `-----BEGIN` anywhere in a line, and its base64 decoder skipped the `#`. Python's had the same decoder, so it trusted a block in which only the body was commented out.

**Fix.** In both, as in Go, a block counts only if its markers have whole lines and all between them is base64. That holds for keys and the holder's own certificate too.

**Cost.** An indented block, which Java alone took, is now passed over.

**Test.** `RuleChecks.testPemThatIsCommentedOutIsNotRead`, in `TestJava`, and Python's `test_a_certificate_that_is_partly_commented_out_is_not_read`.
