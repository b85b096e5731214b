package sim

// In the seeds between HistorySeeds and UpgradeSeeds, a silent voter is suspended within seconds, weeks may pass on wall
// clocks that are up to a day wrong, and former members' disks may hold anything (consensus/history.go and suspend.go).

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
)

// HistorySeeds is the seed after which that is so, but for those of liveness.go.
const HistorySeeds = 150_000_000

const day = 24 * time.Hour

// What these seeds must reach.
const (
	ServedWithoutSuspended Path = "master elected after reboots, without a suspended voter"
	PastReturned           Path = "most voters of an earlier membership on old disks"
	ImagesDestroyed        Path = "change of voters on the operator's word"
	LogExpired             Path = "vouch for a log that had expired"
)

var firstDay = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func (s settings) forHistory(d rng) settings {
	s.history = true
	s.replicas = pick(d, 3, 5)
	s.founders = pick(d, 3, s.replicas, s.replicas)
	s.operatorMistakes, s.replicaFaultsOnly = true, false
	s.suspendAfter = pick(d, 300*ms, time.Second, 2*time.Second, time.Minute)
	s.calendarSpeed = int64(day / pick(d, 300*ms, time.Second, day))
	return s
}

func (s *storm) historyFaults() []fault {
	return []fault{
		{"zone lost", s.mistakes.loseZone},
		{"zone lost", s.mistakes.loseZone},
		{"replacement", s.mistakes.replaceMember},
		{"replacement", s.mistakes.replaceMember},
		{"past returns", s.mistakes.returnToThePast},
	}
}

func (w *world) trueTimeOfDay() time.Time {
	return firstDay.Add(w.now * time.Duration(max(w.settings.calendarSpeed, 1)))
}

// timeOfDay is wrong by up to a minute at each reading, so that a master often counts from below its predecessor's gap (R2).
// It draws no random number, since how often a master reads it depends on the order of a map.
func (r *replica) timeOfDay() time.Time {
	noise := time.Duration(rand.NewPCG(uint64(r.now), 0).Uint64() % uint64(time.Minute))
	return r.trueTimeOfDay().Add(r.wallError + noise)
}

func (w *world) drawWallError() time.Duration {
	if !w.settings.history {
		return 0
	}
	return pick(w.rng, -day, 0, day-time.Minute)
}

// loseZone takes a minority away for long enough to be suspended. Others then reboot, and some may have old disks.
func (f *mistakes) loseZone() {
	voters := f.world.shuffledVoters()
	if len(voters) < 3 {
		return
	}
	f.count("zone lost")
	size := 1 + f.rand.IntN((len(voters)-1)/2)
	zone, rest := voters[:size], voters[size:]
	if f.world.settings.zoned {
		zone, rest = f.cutPowerInZone(voters)
	}
	for _, r := range zone {
		r.crash(true)
	}
	f.follow(min(f.world.settings.suspendAfter, 2*time.Second)+f.upTo(pick(f.rng, 50*ms, time.Second)), func() {
		then := f.disks.backUp()
		for _, r := range rest[f.rand.IntN(len(rest)):] {
			r.crash(true)
			f.follow(f.upTo(200*ms), r.start)
		}
		f.follow(f.upTo(2*time.Second), func() {
			for _, r := range zone {
				r.start()
			}
			f.forgetReturn(then, rest)
		})
	})
}

// forgetReturn is the hard case of a suspension's end. One of the rest hears nothing of it, and others go back to before it.
func (f *mistakes) forgetReturn(then diskImages, rest []*replica) {
	if f.chance(0.5) {
		return
	}
	f.follow(f.upTo(100*ms), func() {
		deaf := f.world.isolate(rest[0])
		f.block(deaf, 1)
		f.follow(f.upTo(500*ms), func() {
			f.block(deaf, -1)
			f.disks.rollBackTogether(then, rest[1:])
			f.world.cut(f.world.isolate(rest...))
		})
	})
}

// returnToThePast starts every former member of some moment on its disk of that moment, at its old address. As many
// present members go back with them as are allowed for, and all who were members then are left by themselves.
func (f *mistakes) returnToThePast() {
	then := pick(f.rng, f.disks.savedImages...)
	var present, returned []*replica
	for _, r := range slices.Clone(f.world.replicas) {
		old, existed := then[r]
		if !existed {
			continue
		}
		if id := f.world.ownerOf(r.member, old).id; id == f.world.memberHistory.members.find(r.member).ID {
			present = append(present, r)
		} else if former := f.startFormer(r, old); former != nil {
			returned = append(returned, former)
		}
	}
	if len(returned) == 0 {
		return
	}
	f.count("past returns")
	f.rand.Shuffle(len(present), func(i, j int) { present[i], present[j] = present[j], present[i] })
	if len(returned)+len(f.disks.rollBackTogether(then, present)) > f.world.settings.replicas/2 {
		f.reach(PastReturned)
	}
	f.world.cut(f.world.isolate(append(present, returned...)...))
}

// startFormer starts a former member's old disk where it ran, or else on a spare machine. It returns nil if it cannot.
func (f *mistakes) startFormer(r *replica, old image) *replica {
	id := f.world.ownerOf(r.member, old).id
	if id == 0 {
		return nil
	}
	if r.disk.id != id {
		r = f.operator.spareDirectory(r.member)
	}
	if r == nil || !f.disks.replaceDisk(r, func(image) image { return old }) {
		return nil
	}
	r.location = f.world
	r.start()
	f.world.divert(r.member, r)
	return r
}

// withWordIfNeeded asks for a change of members, and repeats it on the operator's word if the master asks for that.
//
// In place of destroying the images, he sees to it that each earlier membership keeps a majority of sound disks.
func (o *operator) withWordIfNeeded(ask func(consensus.Images) error) error {
	err := ask(consensus.ImagesMayExist)
	if err == nil || !strings.Contains(err.Error(), "--images-destroyed") {
		return err
	}
	history := &o.world.memberHistory
	before := history.boundByWord
	history.boundByWord = len(history.past) + 1 // and the one to which this adds a learner
	if !o.world.allowsPast() || o.world.settings.history && o.chance(0.8) {
		history.boundByWord = before
		return err
	}
	o.reach(ImagesDestroyed)
	return ask(consensus.ImagesDestroyed)
}

// mayHoldAnything reports whether any number of the disks of the membership at an index of the past may be bad.
func (w *world) mayHoldAnything(i int) bool {
	history := &w.memberHistory
	voters := history.past[i].voters()
	outgrown := voters/2+1 <= (min(history.largest, w.settings.replicas)-1)/2 && !history.shrunk
	if voters == 1 {
		return outgrown // but see isDestroyed
	}
	return i >= history.boundByWord && (outgrown || w.settings.history && i < history.settled)
}

// isDestroyed reports whether an image is of a sole voter in a cell that is to grow, which takes the operator's word.
func (w *world) isDestroyed(i image) bool {
	return w.settings.replicas > 1 && membership(i.store.at.Members()).voters() == 1 && !w.soleImagesSurvive()
}

// noteSettledMembers takes note if the operator has been told that the last change of members is done.
func (w *world) noteSettledMembers() {
	history := &w.memberHistory
	if w.settings.badDisks != nil && w.settings.founders == 1 && history.largest > 1 {
		w.reach(GrewFromOneDeclared)
	}
	hasSaved := func(m consensus.Member) bool {
		r := w.soundDisk(m)
		return r != nil && membership(r.disk.store.at.Members()).hasVotersOf(history.members)
	}
	if history.members.count(hasSaved) >= history.members.majority() {
		history.settled = history.present
	}
}

// mayBeSuspended reports whether a member has a suspension that is, or may yet become, its last committed admission.
func (r *memberHistory) mayBeSuspended(id uint64) bool {
	return slices.ContainsFunc(r.proposed[id], func(a admission) bool { return a.run == 0 && a.index >= r.admitted[id].index })
}

// historyCallsForVouch reports whether a status asks for a vouch because of an expiry or a suspension, and is right to.
func (w *world) historyCallsForVouch(detail string) bool {
	if strings.Contains(detail, "over a week ago") && w.trueTimeOfDay().Sub(w.memberHistory.stamp) > 6*day {
		w.reach(LogExpired)
		return true
	}
	if strings.Contains(detail, "bears no date") {
		return w.settings.isFoundedUndated()
	}
	return strings.Contains(detail, "end the suspension") && w.memberHistory.members.count(w.isBad) > 0
}

// vouchOrEmpty empties an old disk that status names, if a voter is suspended. Status then names that voter instead.
func (o *operator) vouchOrEmpty(r *replica) {
	history := &o.world.memberHistory
	isSuspended := func(m consensus.Member) bool { return history.mayBeSuspended(m.ID) }
	if o.phase != stormy && r.disk.bad && !r.disk.lost && history.members.count(isSuspended) > 0 {
		o.startEmpty(r)
	} else {
		o.vouchFor(r)
	}
}

// noteElection takes a replica that has just been found to lead a term.
func (r *replica) noteElection() {
	isAway := func(m consensus.Member) bool {
		last := r.memberHistory.admitted[m.ID]
		return last.index != 0 && last.run == 0 && !r.addresses[m.Name].up
	}
	isProven := func(m consensus.Member) bool { return r.addresses[m.Name].proof.index != 0 }
	if members := r.memberHistory.members; members.count(isAway) > 0 && members.count(isProven) < members.majority() {
		r.reach(ServedWithoutSuspended)
	}
}
