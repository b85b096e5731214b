// Package mutants shows that the tests can fail. It breaks each rule of
// docs/architecture.md in turn, and sees that a test catches it.
//
//	make mutants                          each against its directed test
//	make mutants MUTANTFLAGS=-seeds=1000  and against the simulator too
//
// table_test.go lists them. A plain go test only sees that the patches still apply.
package mutants
