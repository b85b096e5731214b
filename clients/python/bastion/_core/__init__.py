"""The logic of a session, with no threads, sockets, clock reads or global randomness.

Time comes in and frames go out, so the tests can put events in any order. The design is
that of the Go package internal/core/session, and proto/README.md gives its rules. Names
such as L2 and C4 are those of the rules in internal/core/RULES.md.
"""
