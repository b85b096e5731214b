package shard

import (
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Read is a Read that may have to wait: for its interest to be committed,
// for contents, or, as a watch, for a change.
type Read struct {
	*pb.Read
	Caller   link.Caller
	Session  uint64
	atProxy  uint64       // the version that the proxy has
	Charge   share.Charge // while it waits
	Growth   share.Charge // what its interest will weigh, while that is on its way
	Packed   bool         // a listing may be given so
	others   uint32       // the sessions to which the proxy will also give the answer (C11)
	Held     bool         // it is a watcher's, and has been parked with the invalidator
	Proposed bool         // its interest has been through the log
	Fetched  bool         // its contents have been brought into memory for it before
}

// NewRead takes a call that has a Read.
func NewRead(from link.Caller, call *pb.Call) Read {
	return Read{Read: call.Request.Read, Caller: from, Session: call.Session, atProxy: call.CachedVersion, others: call.Others, Packed: call.MayPack()}
}

// Readers returns for how many sessions it is made.
func (r *Read) Readers() int { return 1 + int(r.others) }

// isFirst reports whether a read, which may be nil, says that its interest is new.
// Then only its right is checked until that is committed, when the read is decided
// like any other. So if it lies, it has only waited for the log.
func isFirst(r *pb.Read) bool { return r.GetFirst() && r.Interest != 0 }

// NeedsBytes reports whether a version is one that neither the client nor its proxy has.
func (r *Read) NeedsBytes(version uint64) bool {
	return version != 0 && version != r.Known && version != r.atProxy
}

// AnswerKey says which answer it gets.
func (r *Read) AnswerKey(f *Finding) link.AnswerKey {
	key := link.AnswerKey{Name: r.Name, Version: f.Found.Version(), StatOnly: r.StatOnly, Cacheable: f.Cacheable}
	if f.Found.IsListing() { // of a file it means nothing, and must not get a caller a copy of its own
		key.After = r.After
		key.Since = r.ListedVersion(r.Packed)
		key.Packed = r.Packed
	}
	return key
}

// A Query is a read or a revalidation.
type Query struct {
	Sender
	Request *pb.Request // nil for a read that was parked
	Read    Read        // of a revalidation, only its caller

	Invalid      *pb.Error // from CheckRequest; nothing has then been looked up
	MayParkFirst bool      // see isFirst; nothing else has then been looked up
	NeedsRoute   bool      // its session had no lease.Record yet
	Finding      Finding
	Revalidation Revalidation
}

// CheckRequest returns why a request, which may be nil, is not to be acted on: it was altered (S4), or is malformed.
func CheckRequest(r *pb.Request) *pb.Error {
	if r.IsAltered() { // mutant:S4-call
		return pb.ErrAltered
	}
	return r.Validate()
}
