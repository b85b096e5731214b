package record

import "github.com/tallowmere/bastion/lab/internal/history"

// Recipe is the kind under which the calls in Recipes are counted.
const Recipe Kind = "recipe"

// PermitLimit is that of the run's semaphore.
const PermitLimit = 2

// Recipes is what became of the run's semaphore, queue and two counters.
// One counter is added to with each put, and the other as each item is done.
type Recipes struct {
	Permits []Permit
	Puts    []Put  // that succeeded
	Takes   []Take // whose Done succeeded, or may have
	// UnknownPuts counts those that got no answer.
	UnknownPuts int64
	// End is nil unless the cell was read back.
	End *RecipesEnd
}

// A Permit is a time in which a client was sure that it held one.
type Permit struct{ From, To history.Time }

// A Put is an item, and the results of the change that made it.
type Put struct {
	Data, Path string
	Sum        int64
	Revision   uint64
}

// A Take is an item that a client took.
type Take struct {
	Data, Path string
	Done       bool // for certain
}

// RecipesEnd is one moment's view.
type RecipesEnd struct {
	Put, Done int64             // the counters
	Items     map[string]string // the data, by path
}
