package pb

// Two operations have a result that only the cell can work out: a sequential CREATE, and an ADD.

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
)

// MaxSuffix is the most bytes that the cell appends to a sequential name.
const MaxSuffix = 32

// HasResult reports whether the operation has one of Reply.Results.
func (op *Op) HasResult() bool { return op.Sequential || op.Kind == Op_ADD }

// CountResults returns how many results a Txn, which may be nil, has if it succeeds.
func (t *Txn) CountResults() (n int) {
	for _, op := range t.GetOps() {
		if op.HasResult() {
			n++
		}
	}
	return n
}

// ReadResults takes the reply to a Txn that succeeded. It returns the paths of its sequential files and its sums, each in order.
func (t *Txn) ReadResults(r *Reply) (paths []string, sums []int64, _ error) {
	results := r.GetResults()
	if len(results) != t.CountResults() {
		return nil, nil, errBadResults
	}
	for _, op := range t.Ops {
		switch {
		case op.Sequential:
			paths = append(paths, op.Path+results[0])
		case op.Kind == Op_ADD:
			sum, err := strconv.ParseInt(results[0], 10, 64)
			if err != nil {
				return nil, nil, errBadResults
			}
			sums = append(sums, sum)
		default:
			continue
		}
		results = results[1:]
	}
	return paths, sums, nil
}

var errBadResults = Errorf(Code_UNKNOWN_OUTCOME, "the change took effect, but its results were altered on their way")

// CheckPrefix says what is wrong with the beginning of a sequential name.
func CheckPrefix(prefix string) *Error {
	if err := name.Check(prefix + strings.Repeat("#", MaxSuffix)); err != nil {
		return Errorf(Code_INVALID, "with room for its number, %v", err)
	}
	return nil
}

// validateTarget checks an operation's path, and the fields that say what is made of it.
func (op *Op) validateTarget() *Error {
	hasGuard := op.IfGeneration != nil || op.GetIfInstance() != 0 || op.GetIfAclGeneration() != 0
	switch {
	case op.Delta != 0 && op.Kind != Op_ADD:
		return Errorf(Code_INVALID, "only an ADD has a delta")
	case op.IfDirAclGeneration != 0 && (op.Kind != Op_CREATE && op.Kind != Op_MKDIR || op.Sequential || op.Stage || op.Parents):
		return Errorf(Code_INVALID, "only a plain CREATE or MKDIR can test its directory's ACL")
	case op.Kind == Op_ADD && name.IsWithin(op.Path, ListDir):
		return Errorf(Code_INVALID, "%s is for lists of principals, and cannot hold a counter", ListDir)
	case (op.Kind >= Op_IMPORT_ZK || op.Kind == Op_SET_ACL) && !op.Sequential:
		return checkLongPath(op.Path)
	case !op.Sequential:
		return CheckPath(op.Path)
	case op.Kind != Op_CREATE:
		return Errorf(Code_INVALID, "only a CREATE can be sequential")
	case hasGuard:
		return Errorf(Code_INVALID, "a sequential file is always new, so it has no generation or instance to test")
	}
	return CheckPrefix(op.Path)
}

// TakenSuffix turns the path of a queue's item into that of the ephemeral file which claims it.
const TakenSuffix = "+taken"

// maxCounterBytes is the largest file that can hold a counter.
const maxCounterBytes = 256

// ParseCounter returns the number in a file: decimal digits, perhaps with a sign, space around them or a
// byte-order mark. A blank file holds 0. This decides what an entry does, so it is fixed for each cell version.
func ParseCounter(contents string) (value int64, isNumber bool) {
	if len(contents) > maxCounterBytes {
		return 0, false
	}
	digits := strings.Trim(strings.TrimPrefix(contents, "\ufeff"), " \t\r\n")
	if strings.TrimLeft(digits, "+-0123456789") != "" { // most files are no counters, and ParseInt would copy each into an error
		return 0, false
	}
	value, err := strconv.ParseInt(cmp.Or(digits, "0"), 10, 64)
	return value, err == nil
}

// NotCounter is the error for a file that ParseCounter refuses.
func NotCounter(path string) *Error {
	return Errorf(Code_INVALID, "%s is not a counter: it must hold one whole number of 64 bits, in decimal", path)
}
