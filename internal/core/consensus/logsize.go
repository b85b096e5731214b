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

// A replica takes longer to start the more sessions it must load, and so is away for longer. The log
// is kept as long again for each sessionBytesPerScale of them, up to maxScale times its usual length.
const (
	sessionBytesPerScale = 256 << 20
	maxScale             = 3
)

// logLimits gives the log's sizes. Its bounds are smaller on a machine that cannot spare the usual ones.
type logLimits struct {
	logBytes  int // Config.LogBytes
	diskBytes int // the most that the disk and the memory can spare for the log; zero until LimitLog is called

	fileBytes, sessionBytes int // see SetStateSize
}

func (c logLimits) scale() int { return min(1+c.sessionBytes/sessionBytesPerScale, maxScale) }

// retainedBytes is how much of the log is kept when nothing needs more: no follower that answers, nor the store.
func (c logLimits) retainedBytes() int {
	return c.scale() * min(max(c.fileBytes+c.sessionBytes, minRetainedBytes), maxRetainedBytes)
}

// keptBytes is the size above which the log is compacted even if that takes a flush of the store.
func (c logLimits) keptBytes() int { return c.fitDisk(c.scale()*c.logBytes, 4) }

// catchUpBytes is the size above which it is compacted even though a follower needs it.
func (c logLimits) catchUpBytes() int { return c.fitDisk(8*c.logBytes, 2) }

// maxLogBytes is the size at which it takes no more entries, until the store has caught up.
func (c logLimits) maxLogBytes() int { return c.fitDisk(8*c.logBytes+maxBacklogBytes, 1) }

// unflushedBytes is how much of it the store may lack before clients' writes wait.
func (c logLimits) unflushedBytes() int { return (c.catchUpBytes() + c.maxLogBytes()) / 2 }

func (c logLimits) fitDisk(bytes, divisor int) int {
	if c.diskBytes == 0 {
		return bytes
	}
	return min(bytes, c.diskBytes/divisor) // mutant:B2-fitDisk
}

// LimitLog says how many bytes the disk and the memory can spare for the log. It may be called at any time.
func (n *Node) LimitLog(bytes int) { n.log.limits.diskBytes = max(bytes, minDiskBytes) }

// SetStateSize says about how many bytes of a snapshot would be files, and how many
// would be sessions with their interests. It may be called at any time.
func (n *Node) SetStateSize(fileBytes, sessionBytes int) {
	n.log.limits.fileBytes, n.log.limits.sessionBytes = fileBytes, sessionBytes
}

// SetStoreAwaitsEntries says whether the flush that would shorten the log must wait for
// something in the next few entries. A follower then takes those, or stands for election, though its log is at its bound.
func (n *Node) SetStoreAwaitsEntries(awaits bool) { n.log.storeAwaitsEntries = awaits }

// LogRoom returns how many more bytes of entries the log can take before clients' writes
// should wait for the store. That leaves some room for the entries that must not wait.
func (n *Node) LogRoom() int { return n.log.room() }

// LogIsFilling reports whether the store is so far behind that LogRoom will soon be used up.
func (n *Node) LogIsFilling() bool { return !n.log.hasAmpleRoom() }
