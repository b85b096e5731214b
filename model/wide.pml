/*
 * Wide invalidations, which proxies acknowledge for their clients (the rules C10 and F6, and their part in C5 and C6), as
 * in internal/core/master/wide, and internal/core/relay/wide.go and interests.go. cache.pml has the rest of caching.
 *
 * There is one name, one client and two proxies. Other clients could only hold up a change, which may be held up anyway.
 * The client moves, links break and masters fail, any number of times. Clocks are perfect, and only what is left of each
 * lease is kept. Any frame to the client may be lost.
 * An invalidation overtakes the renewals and answers on its link, but is not overtaken by a renewal.
 */

#ifndef LEASE
#define LEASE 2
#endif
#ifndef FAILOVERS
#define FAILOVERS 1
#endif
#ifndef MOVES
#define MOVES 1       /* with 0, the client stays where it opened its session */
#endif
#ifndef HORIZON
#define HORIZON 0     /* with 1, a lapsed cache can outlive a failover, and proxies restart. See journal/horizon.md */
#endif
#ifndef STOPS
#define STOPS 0       /* with 1, and HORIZON, the master's clock may stand still in any step */
#endif
#ifndef OLD
#define OLD 0         /* with 1, and HORIZON, the second proxy does not know the rule, though it may pass on its fields */
#endif
#ifndef ROSTERS
#define ROSTERS 1     /* with 0, none is declared */
#endif
#ifndef BREAK
#define BREAK Nothing
#endif

mtype = {
	Nothing,
	BareTracked,       /* C5: a proxy adds nothing to a renewal */
	TrackWhileOwing,   /* C5: it starts to track a session, and forgets the invalidation that its renewal carries */
	NoSalt,            /* C6: only the first renewal on a new connection voids a lapsed cache */
	BareUntracked,     /* C5: the master adds nothing to an untracked session's renewal */
	OvertakenRenewal,  /* C5: such a renewal is passed on as it is, though an invalidation has overtaken it */
	UnbrokenUntracked, /* C6: it lets a lapsed cache be kept */
	NoCatchUp,         /* C6: a new link is not sent the invalidations that ended without its proxy */
	OvertakenLeave,    /* C10: leave to cache is passed on, though an invalidation has overtaken it */
	ForgetDeparted,    /* C10: a proxy does not wait for a client whose connection has closed */
	TrustResumed,      /* C10: it takes a resumed session to have an empty cache */
	IgnoreUntracked,   /* C10: it does not wait for the lease of a session that it cannot track */
	OwnLeasesOnly,     /* C10: it does not wait for a lease that the client brought from elsewhere */
	RenewersOnly,      /* F6: the master does not wait for a proxy that has only passed on reads */
	GrantUnlisted,     /* F6: it serves a proxy before the roster in the log has it */
	BareUnlisted,      /* F6: it renews a session through such a proxy, and lets it keep its cache */
	DropEarly,         /* F6: it drops a proxy from the roster while leases may be running */
	OldRoster,         /* F6: a third master believes the first one's roster */
	HorizonIgnored,    /* horizon: the cache is kept, whenever the last master proposed its last entry */
	HorizonOfAnyEpoch, /* horizon: it is kept across two failovers, though the master between made a change */
	HorizonOfPassed,   /* horizon: it is that of the last renewal that the proxy passed on, which may have been lost */
	HorizonFromProxy,  /* horizon: it is counted from when the proxy passed the renewal on */
	PreviousUnsalted,  /* horizon: a proxy salts the epoch of a renewal, but not the earlier ones that it names */
	PreviousAlone,     /* horizon: a renewal that has no epoch can carry a cache over */
	NoReckoning,       /* horizon: an acknowledgement does not bring the master's clock up to the proxy's reckoning */
	LeaveUnreckoned,   /* horizon: a proxy reckons only from renewals, and not from answers */
	OldAckTrusted,     /* horizon: an acknowledgement with no reckoning ends no horizon */
	NeverKept          /* no rule: this shows that the cache is sometimes kept */
};
#define broken(rule) (BREAK == rule)
#define less(a) ((a) > 0 -> (a) - 1 : 0)
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The client. */
bit at;                 /* its proxy */
bool valid, stale;      /* its entry */
byte leaseLeft;
bool sameEpoch = true;  /* its last renewal had this master's epoch */
byte horizon;           /* what is left of that one's lease, by the clock that the master puts in its entries */
bool inHorizon;         /* it came in time, and its master has proposed nothing past the horizon */
bool lastEpoch;         /* it was an earlier master's, that was so to the end, and none since has made a change, but the present */

/* What its proxy knows of the connection. */
bool tracked = true, holds;
byte leased;            /* left since clientCache.leasedAt */
bool owed;              /* an invalidation has yet to reach the client */
byte waited;            /* for how much longer the invalidation waits for this connection */

/* Each proxy. */
byte lingering[2];      /* the leases of closed connections that hold the name, and of untracked ones */
byte others[2];         /* for how much longer the invalidation waits for those */
bool has[2];            /* the present invalidation has come */
bool behind[2];         /* one that has ended has not */
#define NEVER (LEASE + 1)
byte reckoning[2] = NEVER; /* until its reckoning of the master's clock passes the client's horizon; NEVER if it has seen no time that late */

/* The messages between the master and the client's proxy. */
byte renewal;           /* what is left of its lease, plus one; zero if there is none */
bool carries, unbroken, current, listed, after, renewalOvertaken;
byte renewalHorizon;
bool previous;          /* it has an epoch, which would do for lastEpoch */
bool answer, answerStale, answerOvertaken, answerVoided;

/* The log, and the master. */
bool complete, believed, roster[2];
byte granted[2];        /* caches may be in use through each proxy for so long */
byte unknown;           /* or through proxies that it does not know of */
bool pending, everEnded;
byte awaited[2], awaitedUnknown;

byte p;                 /* zero between steps */

inline void() { valid = false; stale = false; answerVoided = answer }
inline noRenewal() { renewal = 0; carries = false; unbroken = false; current = false; listed = false; after = false; renewalOvertaken = false; renewalHorizon = 0; previous = false }
inline noAnswer() { answer = false; answerStale = false; answerOvertaken = false; answerVoided = false }
inline forgetInvalidation() {
	for (p : 0 .. 1) { has[p] = false; others[p] = 0; awaited[p] = 0 };
	p = 0; waited = 0; awaitedUnknown = 0; pending = false
}

/* The proxy passes on something that bears the master's time. Only a stop of that clock makes this matter. */
inline reckon() { reckoning[at] = (STOPS && horizon > 0 && reckoning[at] == NEVER -> LEASE : reckoning[at]) }
inline endHorizon() { horizon = 0; reckoning[0] = NEVER; reckoning[1] = NEVER }

/* Relay.takeWide */
inline reaches(q) {
	if
	:: q == at -> owed = owed || holds; renewalOvertaken = renewal > 0 && !tracked; answerOvertaken = answer
	:: else
	fi;
	behind[q] = false
}

/* Relay.completeRenewal */
inline passRenewal() {
	leased = LEASE;
	reckon();
	owed = owed || renewalOvertaken && !broken(OvertakenRenewal);
	if
	:: tracked
	:: !tracked && listed ->
		owed = owed || carries && !broken(TrackWhileOwing);
		tracked = true; holds = true; sameEpoch = sameEpoch && (unbroken || broken(NoSalt));
		lastEpoch = lastEpoch && (unbroken || broken(PreviousUnsalted) || broken(PreviousAlone))
	:: else -> lingering[at] = (broken(IgnoreUntracked) -> lingering[at] : LEASE)
	fi
}

/* The client's and the proxies' clocks always run. */
inline tick(stops) {
	for (p : 0 .. 1) {
		lingering[p] = less(lingering[p]); others[p] = less(others[p]);
		reckoning[p] = (reckoning[p] == NEVER -> NEVER : less(reckoning[p]));
		granted[p] = (stops -> granted[p] : less(granted[p])); awaited[p] = (stops -> awaited[p] : less(awaited[p]))
	};
	p = 0; leaseLeft = less(leaseLeft); leased = less(leased); waited = less(waited); renewal = (renewal > 1 -> renewal - 1 : renewal);
	if
	:: !stops -> unknown = less(unknown); awaitedUnknown = less(awaitedUnknown); horizon = less(horizon); renewalHorizon = less(renewalHorizon)
	:: else
	fi;
	if
	:: horizon == 0 -> endHorizon()
	:: else
	fi
}

#define admitted (!complete || roster[at] || broken(GrantUnlisted))

active proctype master() {
	do
	:: d_step { !pending -> pending = true; awaited[0] = granted[0]; awaited[1] = granted[1]; awaitedUnknown = unknown }
	:: d_step { pending && awaited[0] == 0 && awaited[1] == 0 && awaitedUnknown == 0 -> /* the change is applied */
		stale = valid; answerStale = answer; everEnded = true;
		inHorizon = inHorizon && (horizon > 0 || broken(HorizonIgnored));
		for (p : 0 .. 1) { behind[p] = (behind[p] || !has[p]) && !broken(NoCatchUp) };
		forgetInvalidation()
	}
	:: d_step { renewal == 0 -> /* a KeepAlive */
		renewal = LEASE + 1; granted[at] = LEASE; current = true; renewalHorizon = (HORIZON -> LEASE : 0);
		after = behind[at] || pending && !has[at];
		carries = !tracked && pending && !broken(BareUntracked) || !admitted && !broken(BareUnlisted);
		unbroken = tracked || !everEnded || broken(UnbrokenUntracked)
	}
	:: d_step { renewal == LEASE + 1 && !tracked -> listed = true }
	:: d_step { admitted && !answer && !pending -> answer = true; granted[at] = (broken(RenewersOnly) -> granted[at] : LEASE) }
#if FAILOVERS && ROSTERS
	/* The roster is declared, grows, shrinks and is withdrawn. */
	:: d_step { unknown == 0 ->
		for (p : 0 .. 1) { roster[p] = granted[p] > (broken(DropEarly) -> 1 : 0) };
		p = 0; complete = true; believed = true
	}
	:: d_step { complete -> roster[at] = true }
	:: d_step { complete = false; believed = false; roster[0] = false; roster[1] = false }
#endif
#if FAILOVERS
	:: d_step { /* a failover */
		for (p : 0 .. 1) { granted[p] = (believed && roster[p] -> LEASE : 0); behind[p] = false };
		unknown = (believed -> 0 : LEASE);
		believed = believed && broken(OldRoster); roster[0] = roster[0] && believed; roster[1] = roster[1] && believed;
		complete = false;
		if
		:: after -> noRenewal() /* it is lost with the invalidation that was ahead of it */
		:: else ->
			previous = HORIZON && current && unbroken || previous && !everEnded; renewalHorizon = 0;
			unbroken = unbroken && (sameEpoch || lastEpoch || !current); current = false
		fi;
		lastEpoch = sameEpoch && inHorizon || lastEpoch && (!everEnded || broken(HorizonOfAnyEpoch));
		sameEpoch = false; inHorizon = false; everEnded = false;
		endHorizon();
		forgetInvalidation()
	}
#endif
	:: d_step { tick(false) }
#if STOPS
	:: d_step { tick(true) }
#endif
	od
}

#define isNewConnection (!tracked && !holds && leased == 0 && !owed && renewal == 0 && !answer)
active [2] proctype proxy() {
	bit q = _pid - 1;
	do
	:: d_step { behind[q] -> reaches(q); after = after && (q != at || pending) }
	:: d_step { pending && !has[q] ->
		reaches(q); has[q] = true; others[q] = lingering[q];
		waited = (q == at && holds -> leased : waited); after = after && q != at
	}
	:: d_step { has[q] && others[q] == 0 && (q != at || waited == 0) -> /* it acknowledges */
		awaited[q] = 0;
		if
		:: (OLD && q == 1 -> !broken(OldAckTrusted) : reckoning[q] == 0 && !broken(NoReckoning)) -> endHorizon()
		:: else
		fi
	}
#if HORIZON && MOVES
	:: d_step { !complete && (q != at || isNewConnection) -> /* it restarts, with a new id. The old one never acknowledges. */
		unknown = max(unknown, granted[q]); awaitedUnknown = max(awaitedUnknown, awaited[q]); granted[q] = 0; awaited[q] = 0;
		lingering[q] = 0; others[q] = 0; has[q] = false; reckoning[q] = NEVER
	}
#endif
	od
}

#define carriesOver (lastEpoch && current && (unbroken || broken(PreviousAlone)))
#define reckonLeave if :: !broken(LeaveUnreckoned) -> reckon() :: else fi
active proctype client() {
	do
	:: d_step { owed -> void() } /* its acknowledgement is lost */
	:: d_step { owed -> void(); owed = false; waited = 0; holds = false }
	:: d_step { owed && leased == 0 -> holds = false } /* Relay.settle */
	:: d_step { noRenewal() }
	:: d_step { noAnswer() }
	:: d_step { renewal > 0 && !after -> /* it is lost beyond the proxy */
		passRenewal();
		horizon = (broken(HorizonOfPassed) && current -> renewalHorizon : horizon);
		noRenewal()
	}
	:: d_step { renewal > 0 && !after -> /* Session.renew */
		passRenewal();
		if
		:: carries || owed && !broken(BareTracked) || leaseLeft == 0 && !(unbroken && (sameEpoch || !current) || carriesOver) -> void()
		:: else -> assert(!(broken(NeverKept) && valid && leaseLeft == 0 && carriesOver))
		fi;
		endHorizon();
		inHorizon = HORIZON && renewal > 1 && current && unbroken; lastEpoch = renewal > 1 && previous;
		horizon = (inHorizon -> (broken(HorizonFromProxy) -> LEASE : renewalHorizon) : 0);
		reckon();
		leaseLeft = (renewal - 1 > leaseLeft -> renewal - 1 : leaseLeft); sameEpoch = current && unbroken;
		noRenewal()
	}
	:: d_step { answer -> /* Relay.allowLeave, and then cache.keep */
		if
		:: !answerOvertaken || broken(OvertakenLeave) ->
			reckonLeave;
			holds = true; leased = (tracked || broken(OwnLeasesOnly) -> leased : LEASE);
			stale = (answerVoided -> stale : answerStale); valid = valid || !answerVoided
		:: else
		fi;
		noAnswer()
	}
	:: d_step { answer && !answerOvertaken && renewal == 0 -> /* the same, with no room in the index */
		tracked = false; lingering[at] = LEASE; leased = LEASE;
		reckonLeave;
		stale = (answerVoided -> stale : answerStale); valid = valid || !answerVoided;
		noAnswer()
	}
#if MOVES
	:: atomic { /* it connects again, to either proxy */
		d_step {
			lingering[at] = (holds && leased > lingering[at] && !broken(ForgetDeparted) -> leased : lingering[at]);
			others[at] = (waited > others[at] -> waited : others[at]);
			tracked = broken(TrustResumed); holds = false; leased = 0; owed = false; waited = 0;
			noRenewal(); noAnswer()
		};
		if
		:: at = 0
		:: at = 1
		fi
	}
#endif
	:: assert(!(valid && leaseLeft > 0 && stale)) /* P4 and P5 */
	od
}
