package master

// Overload is met in three places, each of which keeps the next one's queue
// short. A session has only so much in the log at once (here). Proxies get no
// more credit while entries wait for the log (link.go). And a proxy whose own
// queue then stands still sheds what it could not pass on in time (relay).

const (
	// Clients' changes are refused while this much is accepted and not applied.
	maxChanges     = 1 << 16
	maxChangeBytes = 64 << 20
	// changeOverhead charges each change its share of the bound, however small it is.
	changeOverhead = maxChangeBytes / maxChanges
	// The last of that room is for sessions that have none of it.
	reservedBytes = maxChangeBytes / 4

	// shareBytes is how much of one session's the others can find ahead of them
	// in the log, at most one change over.
	shareBytes = 64 << 10
)

// A share is one session's part of the changes that are on their way.
type share struct {
	accepted int       // bytes
	logged   int       // of those, in proposals
	waiting  []*change // ready for the log, but for that
}

// charge takes room for a client's change, if there is any.
func (m *Master) charge(ch *change) bool {
	size, token := max(ch.command.SizeVT(), changeOverhead), ch.command.Session
	sh, room := m.shares[token], maxChangeBytes-m.changeBytes
	if sh != nil {
		room -= reservedBytes
	}
	if size > room {
		return false
	}
	if ch.charge, m.changeBytes = size, m.changeBytes+size; token == 0 {
		return true // it opens a session
	}
	if sh == nil {
		sh = &share{}
		m.shares[token] = sh
	}
	ch.share, sh.accepted = sh, sh.accepted+size
	return true
}

func (m *Master) refund(ch *change) {
	if m.changeBytes -= ch.charge; ch.share == nil {
		return
	}
	if ch.share.accepted -= ch.charge; ch.share.accepted == 0 {
		delete(m.shares, ch.command.Session)
	}
}

// enqueue takes a change that waits for no cacher.
func (m *Master) enqueue(ch *change) {
	ch.enqueued = m.now
	m.log.blocked--
	if ch.share == nil {
		m.include(ch)
		return
	}
	ch.share.waiting = append(ch.share.waiting, ch)
	m.admit(ch.share)
}

// dequeue notes that a change has been through the log.
func (m *Master) dequeue(ch *change) {
	if ch.share != nil {
		ch.share.logged -= ch.charge
		m.admit(ch.share)
	}
}

func (m *Master) admit(sh *share) {
	for len(sh.waiting) > 0 && sh.logged < shareBytes {
		ch := sh.waiting[0]
		sh.waiting[0], sh.waiting = nil, sh.waiting[1:]
		sh.logged += ch.charge
		m.include(ch)
	}
}
