package sim

import (
	"flag"
	"runtime"
	"strings"
	"testing"
)

var seeds = flag.Uint64("seeds", 360, "how many seeds TestSeeds runs")

var everyPath = []Path{
	StaleClock, HeldSend, Overtaking,
	Failover, HandedOver, TwoInOffice, MembersChanged, LogOverwritten, UnsyncedWriteLost, SnapshotInstalled, CrashInInstall, BadDiskRepaired,
	SnapshotFromFollower, StateDropped, CrashInDrop, StartedRefilling, VotedRefilling, ShortcutInstalled,
	WrongReplicaOutvoted, WrongEntryVoid, WokeWithOldClock,
	ProofInherited, WitnessMetBadDisk, RestartedMajorityServed,
	HeartbeatRepeated, PeerHungUp, AlarmRang, ConsensusOvertook, PlannedAhead, ShardAnsweredAside, ServedThroughGrayFailure, UnhealthyMasterReplaced,
	NameReused, RemovedStarted, CopyProven, OriginalReadmitted, DirectoriesSwapped, PreparedAgain,
	EarlierCellRefused, OtherCellRefused, RestoredBeside, ProxyMetOtherCell, ProxyRefused, SessionRefused,
	Swapped, GrewByTwo, ShrankByTwo, ChangedWithBadDisk, MostBadDisks, BackToSmallerCell, StrayShown, MissingShown,
	ReadFetched, FetchOvertaken, FetchInInstall, CrashInFetch,
	CacheHit, CacheLeaseLapsed, RenewalWithInvalidation, Revalidated, RevalidatedGood, RevalidatedBad, InterestDropped, Redone, WatchFired,
	WaitDeclared, WaitInherited, CacheOutlivedMaster,
	BecameBusy, CalmedByReads, CalmedByQuiet, WatcherDelayed, Invalidated, ListingChanged, ChildGone, ChangedBetweenPages,
	ResentAfterEffect, DuplicateInLog, Replayed, UnknownOutcome, Refused,
	Tunnelled, LeftTunnel, LeftSilentProxy, FoundAnotherProxy, FoundUnread, Jeopardy, SafeAgain, GraceRanOut, Expired, Closed,
	OwnLease, OwnGrace, ProxyGraceRanOut, ExpiredThroughHandovers,
	ReadRefused, CacheRevoked, WatchRevoked, WaiterTurnedAway, SecretStolen, OverRate,
	ExpiredInSteps, ClosedInSteps, EndInherited, GrantedInSteps, OverCap, DisksFull, FailureLogged,
	WaitCancelled, StaleSequencer, LockDelayEnded, LockDelayInherited,
}

func TestSeeds(t *testing.T) {
	last, few := *seeds, testing.Short() || raceDetector
	if few {
		last /= 10
	}
	s := Sweep(t.Context(), 1, last, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	if s.Seeds != int(last) {
		t.Fatalf("ran %d seeds of %d", s.Seeds, last)
	}
	if few {
		return
	}
	if excused := s.Reached[NeedsRestore].Seeds; excused > s.Seeds/100 {
		t.Errorf("%d seeds of %d were excused from recovering, where about one in a thousand is usual", excused, s.Seeds)
	}
	for _, path := range everyPath {
		if s.Reached[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

// Each of these was once taken for a failure to recover, through a fault of the simulator's own.
func TestSeedsWithTwoCellsOfOneName(t *testing.T) {
	for _, seed := range []uint64{2115, 9100742} {
		Sweep(t.Context(), seed, seed, 1, func(v *Violation) { t.Error(v) })
	}
}

// Each of these once failed, through a wrong oracle or a wait that has since been mended or explained.
// A change to the simulator or the cores gives a seed another history, so they need not meet the same faults today.
func TestSeedsThatHaveFailed(t *testing.T) {
	for _, seed := range []uint64{206, 948, 2852, 4530, 6411, 8033, 42665, 205625, 7011719, 7018220, 7025379, 7103443, 8100030, 9517584, 9611791, 204201344, 500000722} {
		Sweep(t.Context(), seed, seed, 1, func(v *Violation) { t.Error(v) })
	}
}

// In the first, a follower complained of probes that it had lost while it was cut off. In the
// others, the simulated operator never started a member that he had added before the cell shrank.
func TestSeedsThatHaveFailedToBeLive(t *testing.T) {
	for _, seed := range []uint64{9522865, 9526530, 9538437} {
		Sweep(t.Context(), seed, seed, 1, func(v *Violation) { t.Error(v) })
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	seen := map[uint64]bool{}
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, HistorySeeds + 1, HistorySeeds + 2, HistorySeeds + 3, ZoneSeeds + 1} {
		var first, second strings.Builder
		hash := Run(seed, nil).Hash
		if Run(seed, &first).Hash != hash || Run(seed, &second).Hash != hash || first.String() != second.String() {
			t.Errorf("seed %d has more than one history", seed)
		}
		if seen[hash] {
			t.Errorf("seed %d has the history of an earlier one", seed)
		}
		seen[hash] = true
	}
}

func TestSeedsThatNeedAVouch(t *testing.T) {
	count := *seeds / 8
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), VouchingSeeds+1, VouchingSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	if count >= 40 && s.Reached[Stranded].Times == 0 {
		t.Error("no replica was stranded")
	}
}

func TestSeedsWithSuspensionsAndFormerMembers(t *testing.T) {
	count := *seeds / 2
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), HistorySeeds+1, HistorySeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	for _, path := range []Path{ServedWithoutSuspended, PastReturned, ImagesDestroyed, LogExpired} {
		if count >= 90 && s.Reached[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestSeedsWithDeclaredBadDisks(t *testing.T) {
	count := *seeds / 4
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), DeclaredSeeds+1, DeclaredSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	if count >= 90 && s.Reached[GrewFromOneDeclared].Times == 0 {
		t.Errorf("no seed reached %q", GrewFromOneDeclared)
	}
}

func TestSeedsThatChangeOneVoterAtATime(t *testing.T) {
	count := *seeds / 6
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), StepwiseSeeds+1, StepwiseSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	if count < 60 {
		return
	}
	// The allowance is one seed in twenty, and for so few seeds some more for chance.
	if excused := s.Reached[NeedsRestore].Seeds; excused > s.Seeds/20+3 {
		t.Errorf("%d seeds of %d were excused from recovering, where about one in forty is usual", excused, s.Seeds)
	}
	for _, path := range []Path{GrewByOne, ShrankByOne, ChangedWithBadDisk} {
		if s.Reached[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestSeedsWithASmallPoolForSessions(t *testing.T) {
	count := *seeds / 4
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), SmallPoolSeeds+1, SmallPoolSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	if count >= 90 && (s.Reached[PoolFull].Times == 0 || s.Reached[NoNewLane].Times == 0) {
		t.Errorf("the pool refused %d changes, and %d were finished without a lane", s.Reached[PoolFull].Times, s.Reached[NoNewLane].Times)
	}
	t.Logf("%d seeds, of which %d denied a change its lane", s.Seeds, s.Reached[NoNewLane].Seeds)
}

func TestSeedsWithEmptyDisksThatNobodyVouchesFor(t *testing.T) {
	count := *seeds / 8
	if testing.Short() || raceDetector {
		count /= 10
	}
	s := Sweep(t.Context(), EmptyDiskSeeds+1, EmptyDiskSeeds+count, runtime.GOMAXPROCS(0), func(v *Violation) {
		t.Errorf("%v\nto see why: bastion-lab sim --seeds %d --trace", v, v.Seed)
	})
	for _, path := range []Path{EmptyDiskVouched, FormerEmptied} {
		if count >= 40 && s.Reached[path].Times == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}
