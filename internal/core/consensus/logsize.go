package consensus

// minDiskBytes leaves room for the largest entry, however small the disk is.
const minDiskBytes = 4 << 20

// keptEntries is the count above which the log is compacted, however small they are. A
// start reads them all, and an idle cell would have two million within the usual keptBytes.
const keptEntries = 1 << 18

// The log is in memory, so entries that the store has flushed are kept only while they may spare a
// returning follower a snapshot. More of them than the state's own size would be no quicker to send.
const (
	minRetainedBytes = 64 << 20
	maxRetainedBytes = 192 << 20 // 18 s of the main job: see journal/memory.md
	trimStepBytes    = 16 << 20  // the least that is dropped at once, since the rest is copied
)

// maxAwayScale bounds the log that is kept for a laggard, in multiples of Config.LogBytes. By default that is
// 4 GiB, or two minutes of 50,000 small writes a second.
const maxAwayScale = 16

// logLimits gives the log's sizes. Its bounds are smaller on a machine that cannot spare the usual ones.
type logLimits struct {
	logBytes   int // Config.LogBytes
	diskBytes  int // the most that the disk and the memory can spare for the log; zero until LimitLog is called
	stateBytes int // see SetStateSize
}

// retainedBytes is how much of the log is kept when nothing needs more: no laggard, nor the store.
func (c logLimits) retainedBytes() int {
	return min(max(c.stateBytes, minRetainedBytes), maxRetainedBytes)
}

// awayBytes is the most that is kept for a member that does not answer. Past the state's own size a snapshot is quicker.
func (c logLimits) awayBytes() int { return c.fitDisk(min(c.stateBytes, maxAwayScale*c.logBytes), 3) }

// keptBytes is the size above which the log is compacted even if that takes a flush of the store.
func (c logLimits) keptBytes() int { return c.fitDisk(c.logBytes, 1) }

// catchUpBytes is the size above which it is compacted even though a follower needs it.
func (c logLimits) catchUpBytes() int { return max(c.fitDisk(8*c.logBytes, 2), c.awayBytes()) }

// maxLogBytes is the size at which it takes no more entries, until the store has caught up.
func (c logLimits) maxLogBytes() int {
	return c.fitDisk(max(8*c.logBytes, c.awayBytes())+maxBacklogBytes, 4)
}

// unflushedBytes is how much of it the store may lack before clients' writes wait.
func (c logLimits) unflushedBytes() int { return (c.catchUpBytes() + c.maxLogBytes()) / 2 }

// fitDisk limits bytes to so many quarters of what the machine can spare.
func (c logLimits) fitDisk(bytes, quarters int) int {
	if c.diskBytes == 0 {
		return bytes
	}
	return min(bytes, c.diskBytes/4*quarters) // mutant:B2-fitDisk
}

// LimitLog says how many bytes the disk and the memory can spare for the log. It may be called at any time.
func (n *Node) LimitLog(bytes int) { n.log.limits.diskBytes = max(bytes, minDiskBytes) }

// SetStateSize says about how many bytes a snapshot would have. It may be called at any time.
func (n *Node) SetStateSize(bytes int) { n.log.limits.stateBytes = bytes }

// SetStoreAwaitsEntries says whether the flush that would shorten the log must wait for
// something in the next few entries. A follower then takes those, or stands for election, though its log is at its bound.
func (n *Node) SetStoreAwaitsEntries(awaits bool) { n.log.storeAwaitsEntries = awaits }

// LogRoom returns how many more bytes of entries the log can take before clients' writes
// should wait for the store. That leaves some room for the entries that must not wait.
func (n *Node) LogRoom() int { return n.log.room() }

// LogIsFilling reports whether the store is so far behind that LogRoom will soon be used up.
func (n *Node) LogIsFilling() bool { return !n.log.hasAmpleRoom() }
