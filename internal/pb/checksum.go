package pb

// A frame's checksum covers it only on one connection. Requests also wait in a proxy's queues and at
// the master, and answers lie in a proxy's cache for as long as they are current. So each has a checksum
// that only its two ends make and check (S4). Zero is no checksum. proto/README.md defines them for other clients.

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
