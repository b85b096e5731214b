package consensus

// A voter is suspended for its silence (suspend.go), which counts only while somebody was listening.
//
// A master counts that for its own term. For the time before, every replica counts by its pings, and tells
// its counts in heartbeats and their replies. One that has restarted takes them up. One that was itself
// cut off has counted too much, so a master goes by the least count of the replicas that it hears.
// Each also saves its counts beside its log, in case they all restart at once.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A listeningClock stands still while the process does.
type listeningClock struct {
	total    time.Duration // up to tickedAt
	tickedAt clock.Instant
}

func (c *listeningClock) read(now clock.Instant) time.Duration {
	return c.total + min(now.Sub(c.tickedAt), 2*pingEvery)
}

func (c *listeningClock) tick(now clock.Instant) {
	c.total = c.read(now)
	c.tickedAt = now
}

// silences are one replica's counts. They leave out the members that it has lately heard.
type silences []*pb.PeerSilence

func (ss silences) of(member uint64) time.Duration {
	for _, s := range ss {
		if s.GetMember() == member {
			return time.Duration(s.GetNanoseconds())
		}
	}
	return 0
}

// silences returns this replica's counts.
func (h *peerHealth) silences(now clock.Instant) (counts silences) {
	for _, m := range h.log.position.members {
		p := h.paths[m.Name]
		if p == nil || p.member != m.ID {
			continue
		}
		if silence := h.self.listening.read(now) - p.silentFrom; silence >= absentAfter {
			counts = append(counts, &pb.PeerSilence{Member: m.ID, Nanoseconds: int64(silence)})
		}
	}
	return counts
}

// saveSilences writes the counts in coarse steps, so at most ten times for each silence, and once when it ends.
func (h *peerHealth) saveSilences(now clock.Instant) {
	counts, step := h.silences(now), max(h.cfg.SuspendAfter/10, absentAfter)
	for _, s := range counts {
		s.Nanoseconds = int64(min(time.Duration(s.Nanoseconds).Truncate(step), h.cfg.SuspendAfter))
	}
	counts = slices.DeleteFunc(counts, func(s *pb.PeerSilence) bool { return s.Nanoseconds == 0 })
	isSaved := slices.EqualFunc(counts, h.log.silences, func(a, b *pb.PeerSilence) bool { return a.Member == b.Member && a.Nanoseconds == b.Nanoseconds })
	if !isSaved && !h.log.diskIsBehind() && !h.self.diskFull {
		h.log.silences = counts
		h.log.write(Write{Meta: h.log.meta(), Sync: true})
	}
}

// adoptSilences takes up another replica's counts, for the members that this run has never heard.
func (h *peerHealth) adoptSilences(now clock.Instant, told silences) {
	if len(told) == 0 {
		return
	}
	for _, p := range h.paths {
		if p.roundTrip == 0 {
			p.silentFrom = min(p.silentFrom, h.self.listening.read(now)-told.of(p.member))
		}
	}
}

// silenceOf returns for how long f has been listened for in vain.
func (ld *leader) silenceOf(now clock.Instant, f *progress) time.Duration {
	inTerm := ld.self.listening.read(now) - f.silentFrom
	if f.run != 0 || inTerm <= ld.cfg.quorumTimeout() {
		return inTerm // it has answered this master, or may be about to
	}
	least := ld.peers.silences(now).of(f.id)
	for _, other := range ld.tracker.followers {
		if other.reported && other.countsSilences && ld.tracker.answers(now, other) {
			least = min(least, other.silences.of(f.id))
		}
	}
	return max(inTerm, least)
}
