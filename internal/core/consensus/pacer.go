package consensus

import "github.com/tallowmere/bastion/internal/pb"

// catchUpBytesPerTick is how fast a follower may gain on the master: about 200 MB a second, which is more than it can apply.
const catchUpBytesPerTick = 2 * maxMessageBytes

// A catchUpPacer spreads out the old entries that a follower lacks. Raft would send a whole window of them at each
// acknowledgement, and every commit would wait behind that, for the master's loop and its link.
//
// It only delays messages, as a network may. Raft's window bounds what it holds.
type catchUpPacer struct {
	held   []*pb.PeerMessage
	logEnd int // tail.end at the last tick
}

// sendPaced sends a message at once, unless it is an append for a follower that is far behind, or must follow one.
func (ld *leader) sendPaced(msg *pb.PeerMessage) {
	if f := ld.tracker.followers[msg.To]; f != nil && msg.Kind == pb.PeerMessage_APPEND {
		isCatchingUp := f.match != 0 && ld.tracker.isFarBehind(f) // a new master has yet to learn how far its followers are
		if isCatchingUp || len(f.pacer.held) > 0 {
			f.pacer.held = append(f.pacer.held, msg)
			return
		}
	}
	ld.out.send(msg)
}

// tick sends the next few appends, and as many more as the log has grown by. In a hurry it sends them all.
func (p *catchUpPacer) tick(logEnd int, hurry bool, out *output) {
	bytes := catchUpBytesPerTick + logEnd - p.logEnd
	p.logEnd = logEnd
	for len(p.held) > 0 && (bytes > maxMessageBytes/2 || hurry) {
		for _, e := range p.held[0].Entries {
			bytes -= entryOverhead + len(e.Data)
		}
		out.send(p.held[0])
		p.held[0] = nil
		p.held = p.held[1:]
	}
}
