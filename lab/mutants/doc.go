// Package mutants shows that the tests can fail. It breaks each rule of
// internal/core/RULES.md in turn, and sees that a test catches it.
//
//	make mutants                          each against its directed test
//	make mutants MUTANTFLAGS=-seeds=1000  and against the simulator too
//
// table_test.go lists them, each with its rule and the test that catches it. A
// mutant names no file. It names a marker, which is a comment at the end of the
// line that keeps the rule, and so moves with that line:
//
//	if acks.Epoch != epoch { // mutant:C7-acknowledge
//
// Prefer skip, never and always, which do not depend on how the line is written.
// edit replaces some of its text. A plain go test only sees that every mutation
// fits its line, and that every marker is used.
package mutants
