package sim

// A Path is something rare that a run may come to. A simulation that never
// gets there says nothing of it, so each is counted, from outside the cores.
type Path string

// The paths.
const (
	StaleClock Path = "process paused after reading its clock"
	HeldSend   Path = "process paused before its effects"
	Overtaking Path = "urgent frame overtook bulk"

	Failover          Path = "failover"
	HandedOver        Path = "planned handover"
	TwoInOffice       Path = "step of a master that had a successor"
	MembersChanged    Path = "membership changed"
	LogOverwritten    Path = "uncommitted entries overwritten"
	UnsyncedWriteLost Path = "crash lost unsynced writes"
	SnapshotInstalled Path = "snapshot installed"
	CrashInInstall    Path = "crash between a snapshot and its log"
	BadDiskRepaired   Path = "bad disk repaired"

	WrongReplicaOutvoted Path = "replica with a wrong state outvoted"
	WrongEntryVoid       Path = "entry of a wrong master had no effect"
	WokeWithOldClock     Path = "master with a successor woke on a clock that had stopped"

	ProofInherited          Path = "restarted process inherited a proof"
	WitnessMetBadDisk       Path = "bad disk refused by a witness"
	RestartedMajorityServed Path = "bare majority of restarted processes served"

	HeartbeatRepeated        Path = "heartbeat repeated"
	PeerHungUp               Path = "replica told that a peer's connections had closed"
	AlarmRang                Path = "replica woken at its deadline"
	ServedThroughGrayFailure Path = "every client served while a sickness lasted"
	UnhealthyMasterReplaced  Path = "sick master replaced in time"

	NameReused         Path = "name used again while the removed replica ran"
	RemovedStarted     Path = "removed replica started"
	CopyProven         Path = "copy proven while another run of its member lived"
	OriginalReadmitted Path = "run proven again after its copy"
	DirectoriesSwapped Path = "directories swapped"
	PreparedAgain      Path = "wiped member prepared as a founder"
	EarlierCellRefused Path = "replica of an earlier cell refused"
	OtherCellRefused   Path = "replica of a living cell refused by the other"
	RestoredBeside     Path = "restored cell served beside the living one"
	ProxyMetOtherCell  Path = "proxy linked to a replica of another cell"
	ProxyRefused       Path = "proxy refused by another cell"
	SessionRefused     Path = "session refused by another cell's proxy"
	Swapped            Path = "learner swapped for a voter"
	GrewByTwo          Path = "two learners promoted together"
	ShrankByTwo        Path = "two voters removed together"
	GrewByOne          Path = "one learner promoted"
	ShrankByOne        Path = "one voter removed"
	ChangedWithBadDisk Path = "membership changed while a voter was bad"
	MostBadDisks       Path = "as many voters bad as are allowed for"
	BackToSmallerCell  Path = "disks rolled back to a cell of which they were a majority"
	StrayShown         Path = "stray shown in status, and stopped"
	MissingShown       Path = "missing member named in status, and brought back"
	SilentStray        Path = "stray left running, as no member could notice it"
	FormerIDAtAddress  Path = "member had a former member's id, by no operator's mistake"
	Stranded           Path = "process started away from a witness that it could not erase"
	NeedsRestore       Path = "most former voters lost before a change was flushed, or half of an even number"

	ReadFetched    Path = "read waited for contents from the store"
	FetchOvertaken Path = "fetch found a later generation"
	FetchInInstall Path = "fetch ended while a snapshot was installed"
	CrashInFetch   Path = "crash during a fetch"

	CacheHit                Path = "cache hit"
	CacheLeaseLapsed        Path = "renewal after the cache lease lapsed"
	CacheOutlivedMaster     Path = "lapsed cache kept through a failover"
	RenewalWithInvalidation Path = "renewal carried an invalidation"
	Revalidated             Path = "cached answer revalidated by version"
	RevalidatedGood         Path = "revalidation found an entry good"
	RevalidatedBad          Path = "revalidation found an entry not good"
	WaitDeclared            Path = "wait for a cacher declared in the log"
	WaitInherited           Path = "declared wait outlived its master"
	InterestDropped         Path = "interest removed"
	Redone                  Path = "change put off for a name not invalidated"
	WatchFired              Path = "watch fired"

	BecameBusy          Path = "name became busy"
	CalmedByReads       Path = "busy name cached again for its reads"
	CalmedByQuiet       Path = "busy name cached again once quiet"
	WatcherDelayed      Path = "watcher put off for the budget of fan-outs"
	Invalidated         Path = "cacher invalidated"
	ChangedBetweenPages Path = "listing changed between its pages"
	ListingChanged      Path = "listing sent as its changes"
	ChildGone           Path = "changes told of a child that had gone"

	ResentAfterEffect Path = "change sent again after it took effect"
	DuplicateInLog    Path = "repeated or superseded change reached the log"
	Replayed          Path = "old batch replayed"
	UnknownOutcome    Path = "outcome unknown"
	Refused           Path = "request refused for overload"

	Tunnelled  Path = "proxy reached the master through a follower"
	LeftTunnel Path = "proxy went back from a tunnel to a direct link"

	LeftSilentProxy   Path = "client left a silent proxy"
	FoundAnotherProxy Path = "client found another proxy before it left its own"
	FoundUnread       Path = "client found frames unread when an answer was overdue"
	Jeopardy          Path = "jeopardy"
	SafeAgain         Path = "safe again after jeopardy"
	GraceRanOut       Path = "client gave up after its grace period"
	Expired           Path = "session expired"
	Closed            Path = "session closed"

	VersionRose Path = "version rose by itself"

	OwnLease                Path = "session chose its lease"
	OwnGrace                Path = "session chose its grace period"
	ProxyGraceRanOut        Path = "session behind a lost proxy expired, after its grace period"
	ExpiredThroughHandovers Path = "dead client expired on time through frequent handovers"

	ReadRefused      Path = "read refused by an ACL"
	CacheRevoked     Path = "whole cache invalidated by a list"
	WatchRevoked     Path = "watch ended by a revocation"
	WaiterTurnedAway Path = "waiter turned away by a revocation"
	SecretStolen     Path = "secret presented by another principal"
	OverRate         Path = "change refused for its rate"

	ExpiredInSteps Path = "session expired over several entries"
	ClosedInSteps  Path = "session closed over several entries"
	EndInherited   Path = "end of a session outlived its master"
	GrantedInSteps Path = "waiters granted by a later entry"
	OverCap        Path = "change refused for the cap"
	DisksFull      Path = "change refused for full disks"
	PoolFull       Path = "change refused for the pool for sessions"
	NoNewLane      Path = "change finished without a lane"
	FailureLogged  Path = "large change logged as its failure"

	WaitCancelled      Path = "claim withdrawn before its grant was known"
	StaleSequencer     Path = "stale sequencer rejected"
	LockDelayEnded     Path = "lock-delay ran out"
	LockDelayInherited Path = "lock-delay outlived a failover"
)

func (u *simulation) reach(p Path) { u.Reached[p]++ }
