// Package witness checks a cell's promises from several machines at once, with
// nothing but the public client. It starts no server and causes no fault.
//
// A witness on each client machine calls [Record], which works against the cell
// and writes down every call with its answer. Afterwards [Audit] reads all that
// is left, once under each master. [Judge] holds the merged records to P1 to P9.
//
// The machines' clocks need not agree. Every time in a record is a bound on the
// clock of one timekeeper, proved by an exchange of packets with it: see [Clock].
// So if one event Ended before another Began, it truly did, and that is the only
// order that the judge uses.
package witness

import "fmt"

// The names that witnesses use, all under one root, which must not exist at the start.
const (
	root       = "/witness"
	filesDir   = root + "/files"   // written by all, with contents that never repeat
	ledgerDir  = root + "/ledger"  // each name is tried once, and never deleted
	rotorsDir  = root + "/rotors"  // a directory for each witness, whose one child is ever replaced by the next
	membersDir = root + "/members" // an ephemeral file for each of some sessions
	locksDir   = root + "/locks"
	fencesDir  = root + "/fences"  // for each lock, the last sequencer that guarded a write
	beaconsDir = root + "/beacons" // written by one witness, and watched by the next
	echoesDir  = root + "/echoes"  // what that one was last told
	ballast    = root + "/ballast"
)

func child(dir string, name any) string { return fmt.Sprint(dir, "/", name) }
