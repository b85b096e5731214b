package pb

// A frame's checksum covers it only on one connection. Requests also wait in a proxy's queues and at
// the master, and answers lie in a proxy's cache for as long as they are current. Renewals, invalidations and results
// wait in its queues. So each has a checksum that only its two ends make and check (S4). Zero is no checksum.
// proto/README.md defines them for other clients.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"
)

// ErrAltered has the same request sent again, from the memory of the client that made it.
var ErrAltered = Errorf(Code_OVERLOADED, "the request or its answer was altered on its way, so some server's memory may be bad; send it again")

// checksumInput is the bytes that a checksum is made of.
type checksumInput []byte

var checksumInputs = sync.Pool{New: func() any { return new(checksumInput) }}

func (in *checksumInput) numbers(numbers ...uint64) {
	for _, n := range numbers {
		*in = binary.LittleEndian.AppendUint64(*in, n)
	}
}

func (in *checksumInput) texts(texts ...string) {
	for _, text := range texts {
		*in = append(append(*in, text...), 0)
	}
}

func (in *checksumInput) flags(flags ...bool) {
	for _, isSet := range flags {
		var b byte
		if isSet {
			b = 1
		}
		*in = append(*in, b)
	}
}

// end returns the checksum. The input must not be used again.
func (in *checksumInput) end() uint32 {
	sum := crc32.ChecksumIEEE(*in)
	*in = (*in)[:0]
	checksumInputs.Put(in)
	return sum
}

// ComputeChecksum covers all of a session's request that bears on its result. A proxy changes none of that.
func (r *Request) ComputeChecksum() uint32 {
	in := checksumInputs.Get().(*checksumInput)
	encoded := Request{Id: r.Id, Change: r.Change, Await: r.Await, Check: r.Check, Inspect: r.Inspect, Revalidate: r.Revalidate, Forgets: r.Forgets, Feed: r.Feed, ZkRead: r.ZkRead}
	size := encoded.SizeVT()
	*in = slices.Grow(*in, size)[:size]
	_, _ = encoded.MarshalToSizedBufferVT(*in) // never fails
	if read := r.Read; read != nil {
		in.texts(read.Name, read.After)
		in.numbers(read.Known, read.Interest, read.AtVersion)
		in.flags(read.StatOnly)
		if read.Packed {
			in.flags(true)
		}
	}
	return in.end()
}

// IsAltered reports whether a request, which may be nil, fails its checksum. A change with
// a field that we do not know may encode otherwise here, and is refused for that field.
func (r *Request) IsAltered() bool {
	return r.GetChecksum() != 0 && r.ComputeChecksum() != r.Checksum && (r.Change == nil || !r.Change.hasUnknown())
}

// ComputeChecksum covers what an answer says of a name, with that name.
func (a *Answer) ComputeChecksum(name string) uint32 {
	in := checksumInputs.Get().(*checksumInput)
	in.texts(name)
	in.numbers(a.Version)
	in.flags(a.More, a.NotDir)
	if s := a.Stat; s != nil {
		in.flags(s.Dir, s.Ephemeral)
		in.numbers(s.Instance, s.Generation, s.AclGeneration, s.Checksum, uint64(s.Size))
		in.texts(s.Acl.GetRead(), s.Acl.GetWrite(), s.Acl.GetChange())
	}
	for _, e := range a.Entries {
		in.texts(e.Name)
		in.flags(e.Dir, e.Ephemeral)
	}
	if l := a.Listing; l != nil {
		in.numbers(l.Since, uint64(l.Children), uint64(len(l.Changes)))
		return crc32.Update(crc32.Update(in.end(), crc32.IEEETable, l.Changes), crc32.IEEETable, l.Page)
	}
	return crc32.Update(in.end(), crc32.IEEETable, a.Contents)
}

// ComputeStampsChecksum covers the times and the writer of a Stat, which may be nil. It is zero if there are none.
// They cannot be in the answer's checksum, which clients that do not know them must be able to work out.
func (s *Stat) ComputeStampsChecksum() uint32 {
	if s.GetModified() == 0 {
		return 0
	}
	in := checksumInputs.Get().(*checksumInput)
	in.numbers(s.Generation, s.Created, s.Modified)
	in.texts(s.Writer)
	return in.end()
}

// IsAltered reports whether the answer for a name fails its checksum. The master held
// the contents to Stat.Checksum as it made that, so they need no check of their own.
func (a *Answer) IsAltered(name string) bool {
	if a.StampsChecksum != 0 && a.Stat.ComputeStampsChecksum() != a.StampsChecksum {
		return true
	}
	return a.Checksum != 0 && a.ComputeChecksum(name) != a.Checksum
}

func (in *checksumInput) invalidation(inv *Invalidation) {
	in.numbers(inv.Epoch, inv.Id)
	in.flags(inv.All)
	in.texts(inv.Name)
}

// ComputeChecksum covers all of an invalidation.
func (inv *Invalidation) ComputeChecksum() uint32 {
	in := checksumInputs.Get().(*checksumInput)
	in.invalidation(inv)
	return in.end()
}

// ComputeChecksum covers all of a renewal but its KeepAlive, which the client compares with those that it sent.
func (r *Renewal) ComputeChecksum() uint32 {
	in := checksumInputs.Get().(*checksumInput)
	in.leases(r.Leases)
	in.numbers(r.Epoch)
	for _, inv := range r.Unacknowledged {
		in.invalidation(inv)
	}
	return in.end()
}

func (in *checksumInput) leases(l *Leases) {
	in.numbers(uint64(l.GetSession()), uint64(l.GetCache()), uint64(l.GetGrace()))
}

// InheritChecksum is for a renewal that was made from another. It then fails its checksum just if that one does.
func (r *Renewal) InheritChecksum(from *Renewal) {
	if from.Checksum != 0 {
		r.Checksum = r.ComputeChecksum() ^ from.ComputeChecksum() ^ from.Checksum
	}
}

// computeChecksum covers the result that a reply gives to the request with an id. A proxy may give one error to several.
func (r *Reply) computeChecksum(id uint64) uint32 {
	in := checksumInputs.Get().(*checksumInput)
	if r.Error != nil {
		in.numbers(uint64(r.Error.Code))
		in.flags(r.Error.Shed)
		return in.end()
	}
	in.numbers(id, r.Revision)
	in.texts(r.Results...)
	if o := r.Opened; o != nil {
		in.numbers(o.Secret, o.Id, o.Epoch)
		in.leases(o.Leases)
	}
	if g := r.Grant; g != nil {
		in.numbers(g.Number, g.Tag)
		in.flags(g.Shared)
		in.texts(g.Path)
	}
	if l := r.Lock; l != nil {
		in.numbers(l.Generation, uint64(l.HolderCount), uint64(l.WaiterCount))
		for _, claim := range slices.Concat(l.Holders, l.Waiters) {
			in.numbers(claim.Session, claim.Number)
			in.flags(claim.Shared, claim.Delayed)
		}
	}
	return in.end()
}

// AddChecksums completes a master's batch. Its invalidations and answers have had theirs since they were made.
func (d *Downlink) AddChecksums() {
	if d.Leases != nil {
		d.RenewedChecksum = (&Renewal{Leases: d.Leases, Epoch: d.RenewedEpoch}).ComputeChecksum()
	}
	for _, r := range d.Renewals {
		r.Renewal.Checksum = r.Renewal.ComputeChecksum()
	}
	for _, r := range d.Replies { // the reply itself may be shared, or be part of the state
		if len(r.Ids) == 1 && !r.Reply.IsRead() {
			r.Checksum = r.Reply.computeChecksum(r.Ids[0])
		}
	}
}

// IsAltered reports whether a frame's renewal, or any of its invalidations or results, fails its checksum.
func (f *ServerFrame) IsAltered() bool {
	for _, inv := range f.Invalidations {
		if inv.Checksum != 0 && inv.Checksum != inv.ComputeChecksum() {
			return true
		}
	}
	for _, r := range f.Replies {
		if r.Checksum != 0 && r.Checksum != r.computeChecksum(r.Id) {
			return true
		}
	}
	return f.Renewal.GetChecksum() != 0 && f.Renewal.Checksum != f.Renewal.ComputeChecksum()
}
