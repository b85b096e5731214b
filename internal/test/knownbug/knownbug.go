// Package knownbug marks a test as expected to fail, because the bug that it shows is still open.
// Each such test has a row in KNOWN_ISSUES.md, or in docs/limits.md if it shows a cost of the design.
// If it depends on timing, begin its name with TestKnownIssue:
// outside internal/core those are run apart, by 'make known-bug-test', and cannot fail CI.
package knownbug

import "testing"

// Expect runs check, which returns an error if the bug shows and nil if the system behaves as promised.
// The test passes while the bug shows, and fails once it does not.
//
// Only the broken promise belongs in the returned error. A step of the set-up that goes wrong
// should fail the test in the usual way, so that it is not mistaken for the bug.
func Expect(t testing.TB, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected failure (see KNOWN_ISSUES.md): %v", err)
		return
	}
	t.Error("this test is expected to fail, but it passed: if the bug is fixed, make it an ordinary test and remove its row from KNOWN_ISSUES.md or docs/limits.md")
}
