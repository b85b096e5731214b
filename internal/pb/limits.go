package pb

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/name"
)

// Limits of the protocol.
const (
	MaxFile      = 256 << 10        // bytes in a file
	MaxName      = name.MaxPath + 1 // bytes in a name
	MaxOps       = 128              // operations in a Txn
	MaxRequest   = 1 << 20          // bytes in an encoded Request
	MaxLanes     = 1024             // a session's changes in flight
	MaxLockDelay = time.Minute      // as in Chubby

	MaxRevalidate = 256 // entries in a Revalidate
	MaxForgets    = 512 // Forgets in a Request

	MaxFrameRequests = 4096           // requests in a frame from a client
	MaxClientFrame   = 2 * MaxRequest // bytes in a frame to or from a client
)

// The leases that a cell grants by default.
const (
	DefaultSessionLease = 12 * time.Second
	DefaultCacheLease   = 2300 * time.Millisecond
	DefaultGrace        = 45 * time.Second

	// A session may choose a lease between these. The shortest is as long as a client
	// may need to notice that its proxy has hung, and to be renewed through another (P10).
	DefaultMinSessionLease = 3 * time.Second
	DefaultMaxSessionLease = time.Minute

	// MinGrace is the shortest grace period that a session may choose. It is as long as a failover may take (P10).
	MinGrace = 5 * time.Second
)

// renewalMargin is the least time that is left of a cache lease when a client asks for the next.
// It outlasts an ordinary failover. A renewal that is later costs a revalidation, and nothing else.
const renewalMargin = 300 * time.Millisecond

// RenewalInterval returns how often a client renews leases, given how long its last renewal took. It asks
// shortly before its cache lease ends, but no more than twice in each. It also asks six times in each
// session lease, so that it has time to find another proxy.
func (l *Leases) RenewalInterval(roundTrip time.Duration) time.Duration {
	cache := time.Duration(l.Cache)
	return min(max(cache-max(renewalMargin, 2*roundTrip), cache/2), time.Duration(l.Session)/6)
}

// No cell grants longer leases than these, and a restored cell waits them out (R1). A
// release may raise them. It must never lower them, or its wait would be too short
// for a cell that an earlier release ran.
const (
	MaxSessionLease = 2 * time.Minute
	MaxCacheLease   = 8 * time.Second
)

// Heartbeat is how often a replica tells the servers that call on it that it lives.
const Heartbeat = 100 * time.Millisecond

// Validate says what is wrong with a request, whatever the cell's state.
// The client asks so as to fail early, the relay because clients lie, and the master because a proxy may be old or stolen.
func (r *Request) Validate() *Error {
	if r == nil || !exactlyOne(r.Open != nil, r.Read != nil, r.Change != nil, r.Await != nil, r.Check != nil, r.Inspect != nil, r.Status, r.Question != nil, r.Usage != nil, r.Revalidate != nil, len(r.Forgets) > 0, r.Feed != nil, r.ZkRead != nil, r.History != nil) {
		return Errorf(Code_INVALID, "a request must ask exactly one thing, be well formed, and have at most %d nested messages", maxRequestParts)
	}
	var err *Error
	switch {
	case r.Open.GetGrace() < 0:
		err = Errorf(Code_INVALID, "the grace period (%v) must not be negative", time.Duration(r.Open.Grace))
	case r.Open != nil:
		err = checkPrincipal(r.Open.Principal.GetName())
	case r.Usage != nil:
		err = cmp.Or(checkPrincipal(r.Usage.Principal), CheckPath(cmp.Or(r.Usage.StagedWithin, name.Root)))
	case r.Read != nil:
		err = r.Read.validate()
	case r.Feed != nil:
		err = r.Feed.validate()
	case r.History != nil:
		err = r.History.validate()
	case r.ZkRead != nil:
		err = r.ZkRead.validate(false)
	case r.Revalidate != nil:
		err = r.Revalidate.validate()
	case len(r.Forgets) > 0:
		err = validateForgets(r.Forgets)
	case r.Change != nil:
		err = r.Change.validate()
	case r.Check != nil:
		err = CheckPath(r.Check.Path)
	case r.Inspect != nil:
		err = CheckPath(r.Inspect.Path)
	case r.Question != nil:
		err = r.Question.validate()
	}
	if size := r.SizeVT(); err == nil && size > r.maxSize() {
		return Errorf(Code_TOO_LARGE, "a request of %d bytes is over the limit of %d; split it", size, r.maxSize())
	}
	return err
}

// maxSize leaves little room for padding, such as unknown fields. A proxy keeps
// a request until it is answered, which for an Await may be never.
func (r *Request) maxSize() int {
	switch {
	case r.Change.GetZk() != nil, r.ZkRead != nil, r.Change.GetTxn().Imports():
		return MaxZKRequest
	case r.Change.GetTxn() != nil, r.Revalidate != nil, len(r.Forgets) > 0:
		return MaxRequest
	case r.Await != nil:
		return 128
	case r.Read != nil:
		return MaxName + max(MaxName, len(r.Read.Name))
	case r.History != nil:
		return MaxName + len(r.History.Path)
	case r.Feed != nil:
		return 2*MaxName + max(MaxName, len(r.Feed.Scan))
	}
	return 2 * MaxName
}

func (r *Revalidate) validate() *Error {
	if n := len(r.Entries); n > MaxRevalidate {
		return Errorf(Code_TOO_LARGE, "%d entries to revalidate is over the limit of %d; split them", n, MaxRevalidate)
	}
	for _, e := range r.Entries {
		if err := checkName(e.GetName()); err != nil {
			return err
		}
	}
	return nil
}

func validateForgets(forgets []*Forget) *Error {
	if n := len(forgets); n > MaxForgets {
		return Errorf(Code_TOO_LARGE, "%d interests to forget is over the limit of %d; split them", n, MaxForgets)
	}
	for _, f := range forgets {
		if n := len(f.GetName()); n > MaxName {
			return Errorf(Code_TOO_LARGE, "a name of %d bytes is over the limit of %d", n, MaxName)
		}
	}
	return nil
}

func (c *Change) validate() *Error {
	switch {
	case c.hasUnknown(): // to ignore it might be to ignore a guard
		return Errorf(Code_INVALID, "the change has a field that is unknown to this cell; upgrade the cell, or do without it")
	case !exactlyOne(c.Txn != nil, c.Acquire != nil, c.Release != 0, c.Close, c.Quota != nil, c.Zk != nil):
		return Errorf(Code_INVALID, "a change must do exactly one thing")
	case c.Cancel && c.Release == 0:
		return Errorf(Code_INVALID, "only a release can cancel a claim")
	case c.Lane >= MaxLanes:
		return Errorf(Code_INVALID, "lane %d is not below %d", c.Lane, MaxLanes)
	case c.Zk != nil && c.Lane != 0:
		return Errorf(Code_INVALID, "a ZooKeeper call must be in lane 0")
	case c.Zk != nil:
		return c.Zk.validate(true)
	case c.Quota != nil:
		return c.Quota.validate()
	case c.Acquire != nil:
		if d := time.Duration(c.Acquire.LockDelay); d < 0 || d > MaxLockDelay {
			return Errorf(Code_INVALID, "lock-delay %v is not between 0 and %v", d, MaxLockDelay)
		}
		return cmp.Or(CheckPath(c.Acquire.Path), checkGuard("if_instance", c.Acquire.IfInstance))
	case c.Txn != nil:
		if n := len(c.Txn.Ops); n == 0 || n > MaxOps {
			return Errorf(Code_INVALID, "a change must have between 1 and %d operations, not %d", MaxOps, n)
		}
		for _, op := range c.Txn.Ops {
			if err := op.validate(); err != nil {
				return err
			}
		}
		return c.Txn.validateStaging()
	}
	return nil
}

// checkGuard refuses a guard that no node can pass. It is usually a field that was never filled in.
func checkGuard(field string, revision *uint64) *Error {
	if revision != nil && *revision == 0 {
		return Errorf(Code_INVALID, "%s is 0, but no node has that; take it from a Stat, or leave it out", field)
	}
	return nil
}

// GuardUnlessZero returns an IfInstance or an IfAclGeneration, or none for a number that is not known.
func GuardUnlessZero(revision uint64) *uint64 {
	if revision == 0 {
		return nil
	}
	return &revision
}

func (op *Op) validate() *Error {
	if err := cmp.Or(op.validateTarget(), checkGuard("if_instance", op.IfInstance), checkGuard("if_acl_generation", op.IfAclGeneration)); err != nil {
		return err
	}
	writes := op.Kind == Op_WRITE || op.Kind == Op_CREATE
	switch {
	case op.Kind == Op_IMPORT_ZK:
		return op.validateImport()
	case op.Kind < Op_CHECK || op.Kind > Op_DISCARD:
		return Errorf(Code_INVALID, "%s: operation %d is unknown to this cell", op.Path, op.Kind)
	case len(op.Contents) > MaxFile:
		return Errorf(Code_TOO_LARGE, "%s: %d bytes is over the limit of %d for a file", op.Path, len(op.Contents), MaxFile)
	case !writes && (op.Ephemeral || len(op.Contents) > 0):
		return Errorf(Code_INVALID, "%s: only a file that is written can have contents or be ephemeral", op.Path)
	case op.Kind == Op_DELETE && op.Path == name.Root:
		return Errorf(Code_INVALID, "the root cannot be deleted")
	case op.Kind != Op_SET_ACL && op.Acl != nil:
		return Errorf(Code_INVALID, "%s: an ACL is set by an operation of its own", op.Path)
	case op.IfHeld != nil:
		return cmp.Or(CheckPath(op.IfHeld.Path), op.Acl.validate())
	}
	return op.Acl.validate()
}

// validate allows a ZooKeeper node's long path if the cell need keep nothing of the read. The bounds on interests count on short names.
func (r *Read) validate() *Error {
	err := checkName(r.Name)
	keepsNothing := r.Interest == 0 && !r.First && !r.Wait
	if err != nil && keepsNothing && name.CheckLong(r.Name) == nil {
		return nil
	}
	return err
}

func checkName(of string) *Error {
	path, _ := name.Parse(of)
	return CheckPath(path)
}

// CheckPath is name.Check with a code.
func CheckPath(path string) *Error {
	if err := name.Check(path); err != nil {
		return &Error{Code: Code_INVALID, Message: err.Error()}
	}
	return nil
}

func exactlyOne(set ...bool) bool {
	n := 0
	for _, s := range set {
		if s {
			n++
		}
	}
	return n == 1
}
