"""Marks a check as expected to fail, because the bug that it shows is still open. Each is in KNOWN_ISSUES.md or docs/limits.md."""

import os
import unittest

timed = unittest.skipUnless(os.environ.get("BASTION_KNOWN_BUGS"), "it depends on timing, so 'make known-bug-test' runs it apart")


def expect(test: unittest.TestCase):
    """Return a context in which an assertion must fail. Unlike with unittest.expectedFailure, a set-up that goes wrong still fails the test."""
    return test.assertRaises(AssertionError, msg='if the bug is fixed, make this an ordinary test and remove its entry from "Known issues"')
