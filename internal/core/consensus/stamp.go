package consensus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// The expiry rule: see history.go.
//
// A master writes the time of day into the log, in an entry called a stamp. That is the only use of a wall clock
// in consensus, and each must be right to within a day. How long ago a past ended is counted on monotonic clocks.

const (
	day = 24 * time.Hour

	// logLifetime is for how long after its last commit a log may elect and commit without a sure majority.
	logLifetime = 7 * day
	// wallClockError is how far any replica's wall clock may be from the true time.
	wallClockError = day
	// maxStampElapsed is the most time that one stamp counts. A past may have ended at any moment of that.
	maxStampElapsed = day / 4
	// pastLifetime allows for a clock that stamps too late, one that reads too early, and 1% of drift in the counting.
	pastLifetime = logLifetime + 2*wallClockError + maxStampElapsed + day/8 // mutant:history-pastLifetime

	stampEvery = time.Minute
)

// KeepHistory says that the cell has reached version 4, so that every member can read stamps and suspensions.
func (n *Node) KeepHistory(on bool) { n.self.keepsHistory = on }

// keepsHistory is false for a cell that requires proof, since no past of that can elect anybody.
func (ld *leader) keepsHistory() bool {
	return ld.self.keepsHistory && !ld.log.position.founding.requiresProof() // mutant:history-keepsHistory
}

// A stamper is what a leader keeps in order to write stamps.
//
// A stamp bears a reading that was taken before some entry was proposed, and only once that entry is committed.
// It is thus true whether or not it commits itself, and no master can renew a log on which it cannot commit.
type stamper struct {
	confirmed int64  // the last reading whose entry is committed
	reading   int64  // a later one, taken before the entry at index
	index     uint64 // that of the last stamp, or of the term's first entry
	lastAt    clock.Instant
	dueAt     clock.Instant
}

// stampIfDue proposes a stamp in a new term, at intervals, and to withdraw an announcement.
// If it reports true, the caller must drain raft.
func (ld *leader) stampIfDue(now clock.Instant) (proposed bool) {
	if !ld.serving(now) || !ld.keepsHistory() || ld.change != nil {
		return false
	}
	// A log that has expired under a serving master bears a reading from before its clock jumped, or was corrected.
	isMisdated := now.Sub(ld.stamps.lastAt) > ld.cfg.ElectionTimeout && ld.log.commit >= ld.stamps.index && ld.log.electorate.hasExpired()
	return (now >= ld.stamps.dueAt || isMisdated || ld.owesGuard() || ld.owesWithdrawal()) && ld.stamp(now, nil, false)
}

// stamp proposes a stamp, which announces that some learners are to become voters, or the voters fewer. The leader must be serving.
func (ld *leader) stamp(now clock.Instant, joining []uint64, shrinking bool) (proposed bool) {
	s := &ld.stamps
	if ld.log.commit >= s.index { // mutant:history-stamp
		s.confirmed = s.reading
	}
	joining = slices.Concat(joining, ld.log.electorate.growers()) // mutant:growth-stamp
	slices.Sort(joining)
	reading := ld.peers.readForStamp(now).UnixNano()
	entry := &pb.PeerStamp{
		UnixNanos:    s.confirmed,
		ElapsedNanos: int64(min(now.Sub(s.lastAt), ld.cfg.scaled(maxStampElapsed))) * ld.cfg.CalendarSpeed,
		Joining:      slices.Compact(joining),
		Shrinking:    shrinking,
		Guarded:      ld.owesGuard(),
		Undated:      !ld.log.position.history.begun && ld.log.position.history.stamp == 0,
	}
	if !ld.propose(now, tagStamp, pb.Encode(entry)) {
		return false
	}
	s.reading = reading
	s.index = ld.last
	s.lastAt = now
	s.dueAt = now.Add(min(stampEvery, ld.cfg.scaled(maxStampElapsed)))
	return true
}

// A calendar tells how old a log is.
type calendar struct {
	cfg *Config
	// correction is zero unless this machine's clock has been found to be days wrong: see wallclock.go.
	correction time.Duration
}

func (c *calendar) now() time.Time { return c.cfg.TimeOfDay().Add(c.correction) }

// lastCommit returns about when the last entry that the log knows to be committed was proposed.
// That of an undated log is 1970, so it has expired: see unstamped.go.
func (e *electorate) lastCommit() time.Time { return time.Unix(0, e.history.stamp) }

// hasExpired also reports true of a log from the future, since this machine's clock may have gone back with its disk.
func (e *electorate) hasExpired() bool {
	age := e.calendar.now().Sub(e.lastCommit())
	return age > logLifetime || age < -maxUncorrectedSkew // mutant:history-hasExpired
}

const expiryReason = "so the members may have changed since"

// SaysExpired reports whether a Status.Detail asks for a vouch because the log has expired.
func SaysExpired(detail string) bool { return strings.Contains(detail, expiryReason) }

func (e *electorate) describeExpiry() string {
	if e.isUndated() {
		return "this disk is from before cell version 4, and bears no date, " + expiryReason
	}
	when := "over a week ago"
	if e.lastCommit().After(e.calendar.now()) {
		when = "in the future"
	}
	return fmt.Sprintf("this disk was last written on %s, which by this machine's clock is %s, %s",
		e.lastCommit().UTC().Format(time.DateOnly), when, expiryReason)
}
