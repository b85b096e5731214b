package consensus

// The log has three sizes, each of which is smaller on a disk that cannot spare the usual one.

// minDiskBytes leaves room for the largest entry, however small the disk is.
const minDiskBytes = 4 << 20

// keptEntries is the count above which the log is compacted, however small they are. A
// start reads them all, and an idle cell would have two million within the usual keptBytes.
const keptEntries = 1 << 18

// keptBytes is the size above which the log is compacted.
func (c Config) keptBytes() int { return c.fitDisk(c.LogBytes, 4) }

// catchUpBytes is the size above which it is compacted even though a follower needs it.
func (c Config) catchUpBytes() int { return c.fitDisk(8*c.LogBytes, 2) }

// maxLogBytes is the size at which it takes no more entries, until the store has caught up.
func (c Config) maxLogBytes() int { return c.fitDisk(8*c.LogBytes+maxBacklogBytes, 1) }

func (c Config) fitDisk(bytes, divisor int) int {
	if c.diskBytes == 0 {
		return bytes
	}
	return min(bytes, c.diskBytes/divisor)
}

// LimitLog says how many bytes the disk can spare for the log. It may be called at any time.
func (n *Node) LimitLog(bytes int) { n.cfg.diskBytes = max(bytes, minDiskBytes) }

// LogRoom returns how many more bytes of entries the log can take before clients' writes
// should wait for the store. That leaves some room for the entries that must not wait.
func (n *Node) LogRoom() int {
	durable := min(max(n.durable, n.tail.base), n.tail.last())
	return max(0, (n.cfg.catchUpBytes()+n.cfg.maxLogBytes())/2-n.tail.bytesAfter(durable))
}
