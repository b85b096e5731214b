package state

// The master stamps each entry that has commands with its time of day, and nodes keep the stamps
// of the entries that made them and last wrote them. Stamps are for people. They are only
// as right as the masters' clocks, so they may go back, and no rule of safety rests on them.

import (
	"cmp"
	"encoding/binary"
	"time"
)

// StampVersion is the first cell version whose entries carry the time.
const StampVersion = 5

// A stamp is milliseconds since 1970, up to maxStamp. Zero is a time that was not recorded.
type stamp uint64

const (
	stampBytes = 6
	maxStamp   = 1<<(8*stampBytes) - 1
)

// StampOf returns a time of day as an entry carries it.
func StampOf(t time.Time) uint64 { return uint64(min(max(t.UnixMilli(), 1), maxStamp)) }

// stamps are a node's. They change only with its instance and its generation, so they may be cached with those.
type stamps struct{ created, modified stamp }

// packedStamps are stamps in an item.
type packedStamps [2 * stampBytes]byte

func (s stamps) pack() (p packedStamps) {
	binary.LittleEndian.PutUint64(p[:], uint64(s.created)|uint64(s.modified)<<48)
	binary.LittleEndian.PutUint32(p[8:], uint32(s.modified>>16))
	return p
}

func (p *packedStamps) unpack() stamps {
	return stamps{
		created:  stamp(binary.LittleEndian.Uint64(p[:]) & maxStamp),
		modified: stamp(binary.LittleEndian.Uint64(p[4:]) >> 16),
	}
}

// lastWriter returns the principal that gave the node its generation. Before there
// were stamps a node knew only whom it was charged to, so then it returns nothing.
func (n *node) lastWriter() string {
	if n.modified == 0 {
		return ""
	}
	return cmp.Or(n.author, n.writer).name
}

// chargeTo has a principal pay for a node, and leaves its last writer as it is.
func (n *node) chargeTo(payer *account) {
	if n.modified != 0 && n.writer != payer {
		n.author = n.writer
	}
	n.writer = payer
}
