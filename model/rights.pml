/*
 * ZooKeeper's ACLs at the other ports (A5), as in internal/core/state/zkreaders.go and internal/core/master/raise.go.
 *
 * There is one node, and one ordinary client with a cache and a mirror. cache.pml has the way of an invalidation.
 * Here one ends, at any time, with the copy gone. The master may fail any number of times, and its last entry may still commit.
 */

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
	FeedOverRise  /* a feed goes on from before the rise */
};
#define broken(rule) (BREAK == rule)

mtype = { Idle, Invalidating, Proposed, Orphaned };

bool admits = true, binds;     /* the state: ZooKeeper's ACL, and the cell's version */
mtype set = Idle, rise = Idle; /* the master's two changes */
bool setInvalidated;
bool cached, mirrored;         /* the client */
bool feedHasNews;

#define mayRead (admits || !binds)
#define blocked (set != Idle && setInvalidated || rise != Idle && !broken(CacheInRise) && !broken(QuietRise))
#define serving (rise != Orphaned)

inline applyRise() { binds = true; rise = Idle; feedHasNews = feedHasNews || !broken(FeedOverRise) }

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
	:: d_step { set == Invalidating && (!cached || !setInvalidated) -> set = Proposed }
	:: d_step { set == Proposed ->
		if
		:: binds && !setInvalidated && !broken(NoRedo) && !broken(QuietSetACL) -> set = Invalidating; setInvalidated = true
		:: else -> set = Idle; admits = !admits; feedHasNews = feedHasNews || binds && !broken(Unrecorded)
		fi
	}

	:: d_step { rise == Idle && !binds -> rise = Invalidating }
	:: d_step { rise == Invalidating && (!cached || broken(QuietRise)) -> rise = Proposed }
	:: d_step { rise == Proposed || rise == Orphaned -> applyRise() }

	:: d_step { set = Idle; rise = (rise == Proposed -> Orphaned : Idle) } /* a failover */
	:: assert(!cached || mayRead)
	od
}
