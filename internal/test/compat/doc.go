// Package compat has only tests. They hold this program to what each version that
// it supports was recorded to mean, so that an incompatible change fails unless it
// comes with a new version. internal/version/README.md says what to do when one fails.
//
//	testdata/cell-N/         what cell version N means
//	    schema.txt           the fields of entries and records
//	    entries.txt.gz       some thousands of entries, with hashes of each one's outcomes, records and audit
//	    limits.txt           the limits on what an entry or a record may hold
//	    storage.txt          hashes of the bytes of a label, a log and a snapshot
//	    directory.zip        a data directory, which must start
//	    cell.backup          a backup, which must restore
//	testdata/NAME-N.txt      the fields of version N of a protocol
//	testdata/unversioned/    backups by programs that had no cell version, which must restore too
//	testdata/released/       killed cells of three, and backups, by the real programs of versions 1, 2, 3, 6 and 7
//
// With the flag -record, as 'make fixtures' runs them, they write the fixtures that the
// newest versions lack, and add new fields to those of protocols. Only with
// -afresh, as 'make refixtures' adds, do they overwrite anything else.
package compat
