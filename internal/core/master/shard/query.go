package shard

import (
	"time"

	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Read is a Read that may have to wait: for its interest to be committed,
// for contents, or, as a watch, for a change.
type Read struct {
	*pb.Read
	ZK       *pb.ZKCall // if it is one of ZooKeeper's; the Read then only names the contents that it waits for
	Caller   link.Caller
	Session  uint64
	atProxy  uint64        // the version that the proxy has
	Waited   time.Duration // at the proxy, for the answers to others
	Charge   share.Charge  // while it waits
	NoRoom   *pb.Error     // why the log would not take its interest, if it would not
	Packed   bool          // a listing may be given so
	others   uint32        // the sessions to which the proxy will also give the answer (C11)
	Held     bool          // it is a watcher's, and has been parked with the invalidator
	Proposed bool          // its interest has been offered to the log
	Fetched  *state.Fetch  // that it has waited for, if any
}

// newRead takes any call. If that is no Read, only the caller is of use.
func newRead(from *link.Link, call *pb.Call) Read {
	r := Read{Read: call.Request.GetRead(), Caller: from.ShardCallerOf(call), Session: call.Session, atProxy: call.CachedVersion, others: call.Others}
	r.Waited = time.Duration(max(call.Waited, 0))
	r.Packed = r.Read != nil && call.MayPack()
	return r
}

// Readers returns for how many sessions it is made.
func (r *Read) Readers() int { return 1 + int(r.others) }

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

// A Query is a call, or a read that was parked.
type Query struct {
	Sender
	Call *pb.Call // nil for a read that was parked; it has yet to be checked
	Read Read

	ends *pb.ReceivedUplink // if it is the last call of one
}

// IsNewInterest reports whether it is a read that has just come, and says that its interest is new.
// Then only its right is checked until that is committed, when the read is decided
// like any other. So if it lies, it has only waited for the log.
func (q *Query) IsNewInterest() bool {
	return q.Call != nil && q.Read.GetFirst() && q.Read.Interest != 0
}
