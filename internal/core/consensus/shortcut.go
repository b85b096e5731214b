package consensus

// A follower confirms nothing until it has applied the log (V4). So a cell that needs one which is far behind answers
// nobody meanwhile, though that one may hold every entry (P10). The master then sends it a snapshot as a shortcut, if by the
// follower's measured speed that would be quicker. The two would share its CPU, so the replay waits for as long
// as the snapshot keeps to half of the speed that was assumed. Otherwise both go on, and so a wrong guess costs little.
//
// Its log has helped to commit, so it drops nothing. It may refuse a shortcut for which it has no room beside its state.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// snapshotSpeed is about how many bytes a second are sent and loaded, at 1 Gbit/s.
const snapshotSpeed = 128 << 20

// watchReplay notes since when f has had so much to apply that a snapshot would be quicker.
func (ld *leader) watchReplay(now clock.Instant, f *progress, lacks int) {
	snapshotTakes := ld.cfg.lagTimeout() + time.Duration(float64(ld.log.limits.stateBytes)/snapshotSpeed*float64(time.Second))
	isReported := f.pace.applied.seen > 0 // release 1c4515cb neither says, nor takes a shortcut
	if !isReported || float64(lacks) <= f.pace.applied.perSecond*snapshotTakes.Seconds() {
		f.pace.slowSince = 0
	} else if f.pace.slowSince == 0 {
		f.pace.slowSince = now
	}
}

// requestShortcuts sends one to each voter that is slow to replay, if the others are no majority.
func (ld *leader) requestShortcuts(now clock.Instant) {
	members := ld.log.position.members
	var slow []*progress
	quick := 1
	for _, f := range ld.tracker.sorted() {
		switch since := f.pace.slowSince; {
		case !members.isVoter(f.name), !ld.tracker.answers(now, f):
		case since != 0 && now.Sub(since) >= ld.cfg.lagTimeout()/2: // its speed has had time to show
			slow = append(slow, f)
		case ld.tracker.keepsUp(now, f):
			quick++
		}
	}
	if quick >= members.majority() { // mutant:P11-shortcut
		return
	}
	for _, f := range slow {
		if !ld.streams[f.name] && now >= f.retryAt {
			header := ld.requestSnapshot(now, f)
			header.Commit, header.CommitTerm = 0, 0
			header.ShortcutBytes = uint64(max(ld.log.limits.stateBytes, 1))
		}
	}
}

// A replayPause keeps a follower from applying entries while a shortcut is coming quickly.
type replayPause struct {
	until clock.Instant // zero once a snapshot has been offered
	slack time.Duration // the furthest ahead that it may be
}

func (p *replayPause) extend(now clock.Instant, bytes uint64) {
	if p.until != 0 {
		earned := time.Duration(float64(bytes) / (snapshotSpeed / 2) * float64(time.Second))
		p.until = min(p.until.Add(earned), now.Add(p.slack))
	}
}

// takeShortcut replaces the store with a snapshot at an entry that the log holds. The log stays as it is.
func (n *Node) takeShortcut(at Position) {
	n.log.installing = &at
	n.log.write(Write{Install: true, Sync: true}).then = func(now clock.Instant) {
		n.drain(now)
		n.log.finishInstall()
		n.restartRaft(now)
		n.out.notice("installed a snapshot at index %d, in place of applying the log so far", at.Index)
	}
}
