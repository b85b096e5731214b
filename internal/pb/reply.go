package pb

import "google.golang.org/protobuf/reflect/protoreflect"

// For returns the reply to one request, sharing all but its Id with r.
func (r *Reply) For(id uint64) *Reply {
	copied := new(Reply)
	r.CopyFor(id, copied)
	return copied
}

// CopyFor is For into memory that the caller has.
func (r *Reply) CopyFor(id uint64, into *Reply) {
	*into = Reply{
		Id: id, Error: r.Error, Opened: r.Opened, Answer: r.Answer, Revision: r.Revision,
		Grant: r.Grant, Lock: r.Lock, Status: r.Status, Diagnostics: r.Diagnostics, Usage: r.Usage, Revalidated: r.Revalidated,
		Fingerprint: r.Fingerprint, Unreadable: r.Unreadable, Feed: r.Feed, Results: r.Results, Zk: r.Zk, ZkEvents: r.ZkEvents,
		LockDelay: r.LockDelay, History: r.History, Checksum: r.Checksum,
	}
}

// IsRead reports whether a reply, which may be nil, has what was read. It may be large, and can always be asked for again.
// So can the results of any ZKCall, but small ones need not wait behind reads.
func (r *Reply) IsRead() bool {
	const smallResults = 256
	return r.GetAnswer() != nil || r.GetFeed() != nil || len(r.GetZk().GetResults())+len(r.GetZkEvents().GetChanges()) > smallResults
}

// Uncacheable returns the answer without leave to cache, sharing all else with a.
func (a *Answer) Uncacheable() *Answer {
	b := &Answer{}
	a.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		b.ProtoReflect().Set(field, value)
		return true
	})
	b.Cacheable = false
	return b
}
