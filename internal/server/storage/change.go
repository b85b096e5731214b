package storage

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"
)

// A change is the payload of one frame, and so survives a crash whole or not at all.
// It is encoded as its flags, the parts that they name, and then its entries.
type change struct {
	flags   changeFlags
	hard    hardState
	meta    []byte
	start   logStart
	entries []*raftpb.Entry // consecutive
}

type changeFlags uint64

const (
	setsHard changeFlags = 1 << iota
	setsMeta
	setsStart
	dropsEntries  // all earlier entries are void
	endsSegment   // the Log goes on in the next segment, which exists
	beginsSegment // and says nothing else: see begun.go
)

type hardState struct{ term, vote, commit uint64 }

// logStart says where the Log begins.
type logStart struct {
	index, term uint64    // of the entry before the first
	segment     segmentID // the oldest that recovery needs
}

func (c *change) appendTo(buf []byte) []byte {
	buf = appendNumbers(buf, uint64(c.flags))
	if c.flags&setsHard != 0 {
		buf = appendNumbers(buf, c.hard.term, c.hard.vote, c.hard.commit)
	}
	if c.flags&setsMeta != 0 {
		buf = appendBytes(buf, c.meta)
	}
	if c.flags&setsStart != 0 {
		buf = appendNumbers(buf, c.start.index, c.start.term, uint64(c.start.segment))
	}
	if len(c.entries) > 0 {
		buf = appendNumbers(buf, c.entries[0].GetIndex())
	}
	for _, e := range c.entries {
		buf = appendBytes(appendNumbers(buf, e.GetTerm(), uint64(e.GetType())), e.GetData())
	}
	return buf
}

// parseChange copies what it keeps, so that one entry does not pin a whole segment in memory.
func parseChange(payload []byte) (c change, ok bool) {
	d := decoder{rest: payload}
	c.flags = changeFlags(d.number())
	if c.flags&setsHard != 0 {
		c.hard = hardState{d.number(), d.number(), d.number()}
	}
	if c.flags&setsMeta != 0 {
		c.meta = bytes.Clone(d.bytes())
	}
	if c.flags&setsStart != 0 {
		c.start = logStart{d.number(), d.number(), segmentID(d.number())}
	}
	if d.more() {
		for index := d.number(); d.more(); index++ {
			c.entries = append(c.entries, &raftpb.Entry{
				Index: new(index),
				Term:  new(d.number()),
				Type:  new(raftpb.EntryType(d.number())),
				Data:  append([]byte(nil), d.bytes()...),
			})
		}
	}
	return c, !d.failed
}
