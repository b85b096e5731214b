package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A raftLog is this replica's view of the log: the entries in memory, how far they are
// committed, applied and durable, and who may vote by them. It hands out the Writes
// that keep the disk in step.
type raftLog struct {
	self     *localReplica
	out      *output
	calendar calendar

	tail       tail
	limits     logLimits
	replayCost replayCost
	laggards   laggards
	silences   silences        // as last saved
	commit     uint64          // raft's, as of the last call to Node.observe
	position   Position        // of the last entry handed out
	electorate electorate      // follows from position and tail; see updateElectorate
	unapplied  []*raftpb.Entry // committed entries that raft wants handed out
	mayBeDense bool            // see ExpectDenseEntries
	durable    uint64          // how far the store is flushed; at most position.Index
	membersAt  uint64          // the last change of membership that this run has handed out
	flushAsked uint64          // position.Index when we last asked for a flush
	installing *Position       // the snapshot that is on its way to the disk
	floor      entryID         // see refill.go; it counts only while it is after the tail's end
	writes     writeQueue
	saved      termAndVote // as of the last Write

	storeAwaitsEntries bool // see Node.SetStoreAwaitsEntries

	snapshotBytes, appliedBytes uint64 // by this run: see pace.go
	pause                       replayPause
}

// isFounding reports whether this replica is a founder that does not yet know its
// cell's id. Until it does, it takes part in nothing else.
func (l *raftLog) isFounding() bool { return l.position.Index == 1 && l.position.founding.cell() == 0 }

// meta returns the Meta for a Write.
func (l *raftLog) meta() []byte {
	saved := l.self.meta(l.position.founding, l.silences)
	if l.isRefilling() {
		saved.FloorIndex, saved.FloorTerm = l.floor.index, l.floor.term
	}
	return pb.Encode(saved)
}

// recover makes the log agree with the store. A log that does not lead to
// the store's position is worthless: the store holds all of it that was
// committed. That is so after a crash in the middle of installing a snapshot,
// or when the store was flushed ahead of the log's last sync.
func (l *raftLog) recover(disk Disk) {
	at := disk.Position
	l.tail = tail{base: disk.BaseIndex, baseTerm: disk.BaseTerm}
	l.tail.append(disk.Entries)

	l.saved = termAndVote{term: disk.HardState.GetTerm(), vote: disk.HardState.GetVote()}
	if seen := max(at.Term, l.tail.lastTerm()); seen > l.saved.term {
		l.saved = termAndVote{term: seen}
	}
	// Sync before answering anyone: after a mere crash of the process, some of
	// what we just read may still be only in the kernel's cache.
	l.write(Write{HardState: l.saved.hardState(), Meta: l.meta(), Sync: true})

	if !l.tail.holds(at.Index, at.Term) {
		l.tail = tail{base: at.Index, baseTerm: at.Term}
		l.write(Write{Reset: &at, HardState: l.saved.hardState(), Meta: l.meta(), Sync: true})
	}
	l.updateElectorate()
}

// knownCommit returns how much of the recovered log is surely committed. The
// commit index is never saved, which spares a write for each commit. But a
// replica must not campaign two memberships behind its log, and it needn't:
// a change is proposed only after the one before has committed.
func (l *raftLog) knownCommit() uint64 {
	changes := 0
	for _, e := range slices.Backward(l.tail.between(l.position.Index, l.tail.last())) {
		if changesMembers(e) {
			if changes++; changes == 2 {
				return e.GetIndex()
			}
		}
	}
	return l.position.Index
}

// updateElectorate works out the electorate afresh. It must be called whenever a membership
// or an admission is applied, or an entry that bears on it enters or leaves the tail.
func (l *raftLog) updateElectorate() {
	at := l.position
	if l.installing != nil {
		at = *l.installing
	}
	found := electorate{memberships: []membership{at.members}, admissions: at.admissions, replaced: map[uint64][]admission{}, limit: at.limit(), declared: at.founding.declared} // mutant:limit-updateElectorate
	end := at
	for _, e := range l.tail.between(at.Index, l.tail.last()) {
		if !changesElectorate(e) {
			continue
		}
		var err error
		end, _, err = end.after(e)
		must(err) // entries are checked as they arrive
		if changesMembers(e) {
			found.memberships = append(found.memberships, end.members)
			found.changeIndex, found.changeTerm = e.GetIndex(), e.GetTerm()
		} else if hasTag(e, tagAdmission) {
			must(found.admit(e))
		}
	}
	found.applied = at.Index
	found.active = end.activeVoters()
	found.history = end.history
	found.isOutgrown = end.isOutgrownBy(end.history.joining)
	found.calendar = &l.calendar
	l.electorate = found
}

// write hands out a Write, and returns its place in the queue, which is good until the next.
func (l *raftLog) write(w Write) *pendingWrite {
	pending := l.writes.add(&w)
	l.out.Writes = append(l.out.Writes, w)
	return pending
}

// save takes raft's request to its storage into the tail, and hands out the Write for
// it. It returns that, or nil if there is nothing to write.
func (l *raftLog) save(now clock.Instant, m *raftpb.Message) *pendingWrite {
	w := Write{Entries: m.Entries, Sync: true}
	if b := (termAndVote{m.GetTerm(), m.GetVote()}); b.term != 0 && b != l.saved {
		l.saved, w.HardState = b, b.hardState()
	}
	if m.Snapshot != nil {
		l.tail = tail{base: l.installing.Index, baseTerm: l.installing.Term}
		w.Install, w.Reset, w.HardState, w.Meta = true, l.installing, l.saved.hardState(), l.meta()
	}
	replaces := len(m.Entries) > 0 && m.Entries[0].GetIndex() <= l.tail.last()
	l.tail.append(m.Entries)
	if w.Install || replaces || slices.ContainsFunc(m.Entries, changesElectorate) {
		l.updateElectorate()
	}

	if w.HardState == nil && len(w.Entries) == 0 {
		return nil
	}
	pending := l.write(w)
	if !w.Install {
		pending.queued = now
	}
	return pending
}

// handOut advances the position past a committed entry, and puts that in Ready.
func (l *raftLog) handOut(e *raftpb.Entry) {
	at, data, err := l.position.after(e)
	must(err) // entries are checked as they arrive
	// Only the store records what is committed, so a restart must find in it who is suspended.
	if hasTag(e, tagAdmission) && !slices.Equal(l.position.activeVoters(), at.activeVoters()) {
		l.out.Flush = true // mutant:suspension-handOut
	}
	l.position = at
	l.appliedBytes += uint64(sizeOf(e))
	if hasTag(e, tagAdmission) {
		l.updateElectorate()
	}
	if changesMembers(e) {
		l.membersAt = at.Index
	}
	l.out.Committed = append(l.out.Committed, Entry{Index: at.Index, Term: at.Term, Data: data, Altered: verify(e), members: at.members}) // mutant:V4-handOut
}

// finishInstall moves the position to that of the snapshot, which is now on the disk.
func (l *raftLog) finishInstall() {
	l.position, l.durable = *l.installing, l.installing.Index
	l.installing = nil
	l.updateElectorate()
}

// membersFlushed returns an index, above zero, up to which every change of membership is in the flushed store.
func (l *raftLog) membersFlushed() uint64 {
	if l.durable < l.membersAt {
		return max(l.durable, 1)
	}
	return max(l.position.Index, 1)
}

// isApplying reports whether so many committed entries are yet to be applied that this replica could not soon answer a poll, or serve.
func (l *raftLog) isApplying() bool { return l.commit > l.position.Index+maxUnapplied }

// backlogged reports whether the disk or the store is so far behind that we
// must take on no more entries.
func (l *raftLog) backlogged() bool { return l.diskIsBehind() || l.storeIsBehind() }

// diskIsBehind reports whether so many Writes are waiting that we must ask for no
// more. It leaves room for the few that cannot be refused.
func (l *raftLog) diskIsBehind() bool {
	q := &l.writes
	return max(len(q.pending), q.held) >= MaxPendingWrites/2 || q.bytes > maxBacklogBytes
}

// storeIsBehind reports whether the log is at its bound, for want of a flush of the store.
//
// It counts only the entries that are known to be committed, as waiting helps only
// with those. After a restart none is, and the replica must take part in order to
// learn that they are. The others are bounded by what a master may have in flight.
func (l *raftLog) storeIsBehind() bool {
	committed := min(max(l.commit, l.tail.base), l.tail.last())
	return l.tail.bytes()-l.tail.bytesAfter(committed) > l.limits.maxLogBytes()
}

// awaitsStore is storeIsBehind, unless the store in turn waits for what only a master can give.
func (l *raftLog) awaitsStore() bool { return l.storeIsBehind() && !l.storeAwaitsEntries }

// shorten drops the entries that the log need not keep. A follower still needs those after keepAfter.
func (l *raftLog) shorten(keepAfter uint64) {
	l.trim(keepAfter)
	l.compact(keepAfter)
}

// trim drops the oldest entries beyond retainedBytes, and those that are too costly to replay, but none after keepAfter. Unlike
// compact it never asks for a flush, which would cost most when writes are heaviest.
func (l *raftLog) trim(keepAfter uint64) {
	retained := l.limits.retainedBytes()
	isCostly := l.tail.base < l.replayCost.tooOld && l.replayCost.tooOld <= min(keepAfter, l.durable)
	if l.installing != nil || l.tail.bytes() < retained+trimStepBytes && !isCostly {
		return
	}
	cut := min(max(l.tail.cutFor(retained), l.replayCost.tooOld), keepAfter, l.durable)
	if isCostly || cut > l.tail.base && l.tail.bytes()-l.tail.bytesAfter(cut) >= trimStepBytes {
		l.tail.compact(cut)
		l.write(Write{Compact: cut})
	}
}

// compact cuts the log once it is over its bound in bytes or in entries, sparing if it
// can the entries after keepAfter. It waits until it can take a quarter of a bound, so
// that the cost of copying the rest is spread thin.
func (l *raftLog) compact(keepAfter uint64) {
	if l.installing != nil || l.tail.bytes() <= l.limits.keptBytes() && len(l.tail.entries) <= keptEntries {
		return
	}
	if l.tail.bytes() > l.limits.catchUpBytes() {
		keepAfter = l.position.Index // that follower is not gaining on us
	}
	byCount := l.tail.last() - uint64(min(len(l.tail.entries), keptEntries/2))
	cut := min(max(l.tail.cutFor(l.limits.keptBytes()/2), byCount), keepAfter)
	if cut > l.durable {
		cut = l.durable
		l.askForFlush()
	}
	if l.tail.bytes()-l.tail.bytesAfter(cut) > l.limits.keptBytes()/4 || cut > l.tail.base+keptEntries/4 {
		l.tail.compact(cut)
		l.write(Write{Compact: cut})
	}
}

// askForFlush asks the caller to flush its store, unless the last request is
// still unanswered.
func (l *raftLog) askForFlush() {
	if l.durable >= l.flushAsked {
		l.out.Flush, l.flushAsked = true, l.position.Index
	}
}

// room returns how many more bytes of entries the log can take: see Node.LogRoom.
func (l *raftLog) room() int {
	durable := min(max(l.durable, l.tail.base), l.tail.last())
	return max(0, l.limits.unflushedBytes()-l.tail.bytesAfter(durable))
}

// hasAmpleRoom reports whether the store keeps up. One that does is flushed long before a third of the room is left.
func (l *raftLog) hasAmpleRoom() bool { return l.room() > l.limits.unflushedBytes()/3 }
