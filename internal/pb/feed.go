package pb

import (
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/bastion/internal/name"
)

const (
	// FeedPageBytes is where a page ends, unless it is in the middle of its first revision or node.
	FeedPageBytes = MaxFile
	// MaxFeedPage bounds even that, so that a page fits in a frame.
	MaxFeedPage = MaxClientFrame - 128<<10
	// SharedPageLife is how long after it asked for a page a proxy may still give that to a new call. A purge waits it out.
	SharedPageLife = 2 * time.Second
)

func (f *Feed) validate() *Error {
	if f.Net && f.Wait { // a proxy would share its page with those who need every change
		return Errorf(Code_INVALID, "a feed of net changes cannot wait")
	}
	if err := CheckPath(f.Path); err != nil || f.Scan == "" {
		return err
	}
	if f.Wait || !name.IsWithin(f.Scan, f.Path) {
		return Errorf(Code_INVALID, "a scan of %s must be within that subtree, and cannot wait", f.Path)
	}
	return checkLongPath(f.Scan)
}

// FeedReply returns the reply that has the given pages.
func FeedReply(pages ...*FeedPage) *Reply { return &Reply{Feed: &FeedPages{Pages: pages}} }

// ComputeChecksum covers a page, and the subtree that it is of.
func (p *FeedPage) ComputeChecksum(of *Feed) uint32 {
	in := checksumInputs.Get().(*checksumInput)
	in.texts(of.Path, of.Scan, p.Next)
	in.flags(of.StatOnly, p.More)
	if of.ZkEvents {
		in.flags(true)
	}
	in.numbers(p.Since, p.Through, uint64(len(p.Changes)))
	return crc32.Update(crc32.Update(in.end(), crc32.IEEETable, p.Changes), crc32.IEEETable, p.Nodes)
}

// HasAltered reports whether any page in the reply to a Feed, which may be nil, fails its checksum.
func (f *Feed) HasAltered(pages []*FeedPage) bool {
	return f != nil && slices.ContainsFunc(pages, func(p *FeedPage) bool { return p.ComputeChecksum(f) != p.Checksum })
}

// AppendTo adds the change to an encoded FeedChanges.
func (c *FeedChange) AppendTo(changes []byte) []byte {
	changes = growList(changes, c.SizeVT())
	_, _ = c.MarshalToSizedBufferVT(changes) // it fills the end, and never fails
	return changes
}

// AppendUnreadableTo adds the change to the unreadable paths of an encoded FeedChanges.
func (c *FeedChange) AppendUnreadableTo(changes []byte) []byte {
	return append(changes, Encode(&FeedChanges{Unreadable: []*FeedChange{c}})...)
}

// growList takes an encoded message whose first field is a list, and adds the header of an element and room for it.
func growList(list []byte, size int) []byte {
	list = protowire.AppendVarint(protowire.AppendTag(list, 1, protowire.BytesType), uint64(size))
	return slices.Grow(list, size)[:len(list)+size]
}
