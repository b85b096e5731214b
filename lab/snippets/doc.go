// Package snippets tests the links and fenced blocks in README.md, docs/ and the
// pages beside the code that continue them. What follows a block's opening fence says how:
//
//	sh              It is run, after the earlier such blocks of its page, against a
//	                dev cell. Ports 7400 to 7499 are moved to free ones.
//	sh parse        It is too long to run, or needs other machines. It must be valid
//	                shell, and our programs must accept its commands and flags.
//	LANG test=NAME  The test of that name runs it. If it is shell it is parsed too.
//	text            It is output, or a drawing.
//	json            It must be JSON.
//	go, yaml, …     It must be an excerpt of a file of that kind in the repository,
//	                such as an Example. Indentation and blank lines do not count,
//	                and a line "// ..." or "# ..." stands for any lines left out.
package snippets
