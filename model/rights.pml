/*
 * ZooKeeper's ACLs at the other ports (A5), as in internal/core/state/zkreaders.go and internal/core/master/raise.go.
 *
 * There is one node, and one ordinary client with a cache and a mirror. cache.pml has the way of an invalidation.
 * Here one ends, at any time, with the copy gone. The master may fail any number of times, and its last entry may still commit.
 */

#ifndef HORIZON
#define HORIZON 0 /* with 1, one may instead outwait the cache lease, and a cache can outlive a failover. See journal/horizon.md */
#endif
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	QuietSetACL,  /* a setACL invalidates nothing */
	NoRedo,       /* one that was prepared before the rise is applied after it */
	QuietRise,    /* the rise to the version invalidates nothing */
	CacheInRise,  /* the node may be cached while the rise waits */
	Unrecorded,   /* a setACL is no change for a feed */
	FeedOverRise, /* a feed goes on from before the rise */
	RiseUntimed,  /* horizon: the entry that raises the version bears no time, since it writes nothing */
	BeforeOrphan, /* horizon: a new master names the last entry that it had applied when it was elected */
	NeverKept     /* no rule: this shows that the cache is sometimes kept */
};
#define broken(rule) (BREAK == rule)

mtype = { Idle, Invalidating, Proposed, Orphaned };

bool admits = true, binds;     /* the state: ZooKeeper's ACL, and the cell's version */
mtype set = Idle, rise = Idle; /* the master's two changes */
bool setInvalidated;
bool cached, mirrored;         /* the client */
bool feedHasNews;
bool lapsed, missed;           /* its cache lease, and the master's record of an invalidation that it owes */
byte failovers;                /* since its last renewal, up to two */
bool inHorizon = true;         /* that renewal's master has proposed nothing since the lease ended */
bool riseIsLate;               /* the proposed rise would end that */

#define mayRead (admits || !binds)
#define blocked (set != Idle && setInvalidated || rise != Idle && !broken(CacheInRise) && !broken(QuietRise))
#define serving (rise != Orphaned)

#define isLate (lapsed && failovers == 0)
#define mayPropose (!cached || lapsed)

inline applyRise() {
	inHorizon = inHorizon && !(riseIsLate && !broken(RiseUntimed) && !(rise == Orphaned && broken(BeforeOrphan))); riseIsLate = false;
	binds = true; rise = Idle; feedHasNews = feedHasNews || !broken(FeedOverRise)
}

active proctype all() {
	do
	:: d_step { serving && mayRead && !blocked -> cached = true }
	:: d_step { cached = false }
	:: d_step { serving && mayRead -> mirrored = true; feedHasNews = false }
	:: d_step { serving -> /* a View */
		mirrored = (feedHasNews -> mayRead : mirrored); feedHasNews = false;
		assert(!mirrored || mayRead)
	}

	:: d_step { serving && set == Idle -> set = Invalidating; setInvalidated = binds && !broken(QuietSetACL) }
	:: d_step { set == Invalidating && (mayPropose || !setInvalidated) ->
		set = Proposed; missed = missed || cached && setInvalidated; inHorizon = inHorizon && !isLate
	}
	:: d_step { set == Proposed ->
		if
		:: binds && !setInvalidated && !broken(NoRedo) && !broken(QuietSetACL) -> set = Invalidating; setInvalidated = true
		:: else -> set = Idle; admits = !admits; feedHasNews = feedHasNews || binds && !broken(Unrecorded)
		fi
	}

	:: d_step { rise == Idle && !binds -> rise = Invalidating }
	:: d_step { rise == Invalidating && (mayPropose || broken(QuietRise)) -> rise = Proposed; missed = missed || cached && lapsed; riseIsLate = isLate }
	:: d_step { rise == Proposed || rise == Orphaned -> applyRise() }

	:: d_step { /* a failover */
		set = Idle; rise = (rise == Proposed -> Orphaned : Idle);
		riseIsLate = riseIsLate && rise == Orphaned; missed = false; failovers = (HORIZON && failovers < 2 -> failovers + 1 : failovers)
	}
#if HORIZON
	:: d_step { lapsed = true }
	:: d_step { serving -> /* a renewal */
		cached = cached && !missed && !(lapsed && failovers > 0 && !(failovers == 1 && inHorizon));
		assert(!(broken(NeverKept) && cached && lapsed && failovers > 0));
		lapsed = false; missed = false; failovers = 0; inHorizon = true; riseIsLate = false
	}
#endif
	:: assert(!cached || lapsed || mayRead)
	od
}
