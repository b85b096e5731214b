/*
 * The master lease (L1), as in internal/core/consensus/lease.go and handover.go.
 *
 * Consensus is reduced to the one thing that identity/ shows of it: a master
 * holds every entry that an earlier master commits, however late. Subject to
 * that, anyone is elected at any moment, and a deposed master need never hear.
 *
 * Time passes in steps, in each of which each clock gains one unit or two. So
 * drift is a factor of two, and clock.PlusDrift doubles. Only ages are kept,
 * not instants, so a run may last for ever.
 */

#ifndef N
#define N 3        /* replicas */
#endif
#ifndef ENTRIES
#define ENTRIES 5  /* proposed in all, by all masters; at most 7 */
#endif
#ifndef LONGEST
#define LONGEST 2  /* a master may at any time want any length from 1 to this */
#endif
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	NoWait,            /* the successor does not wait */
	OwnLength,         /* it waits the shortest length, not the log's */
	NoDrift,           /* it makes no allowance for drift */
	NoWaitFromStart,   /* it does not wait from a restart */
	LowerEarly,        /* it lowers the length during its wait */
	FromAck,           /* the lease runs from the acknowledgement */
	UncommittedLength, /* a length is used before it is committed */
	KeepLongLease,     /* lowering the length leaves the lease as it is */
	KeepLongProposals, /* or leaves what the entries in flight will earn */
	AnyCommit,         /* any commit lets out the answers that are held */
	ServeAfterRelease, /* the master serves after giving its lease up */
	ReleaseEarly,      /* it gives its lease up during its wait */
	LastingRelease     /* a release holds beyond the next term */
};
#define broken(rule) (BREAK == rule)

/* Entries are numbered as they are proposed. Entry 0 is the founding. */
typedef Entry {
	byte log;     /* the set of entries up to and including this one */
	byte length;  /* as declared by this entry or an earlier one */
	byte worth    /* what is left of the lease that it will earn, until its master applies it */
};

typedef Replica {
	byte last;     /* its newest entry, which stands for its whole log */
	byte quiet;    /* time since it received an entry, or started */

	/* The rest is zero unless it believes that it is master. */
	byte term;     /* the entry that opened its term */
	byte wait;     /* what is left of its wait */
	byte left;     /* and of its lease */
	byte pending;  /* the set of its entries that may yet commit */
	bool opened;   /* it has applied its first entry */
	bool deposed   /* unknown to it: there is a later master */
};

Entry entry[ENTRIES + 1];
Replica replica[N];
byte newest;     /* entry */
byte committed;  /* a set of entries */
bool released;   /* the latest master has told the others that it has given its lease up */
byte served;     /* the latest term in which a master has served */

byte r, pick;    /* what this step has chosen */
hidden byte i, e, inUse, unapplied;

#define me            replica[r]
#define tail          entry[me.last]
#define only(e)       (1 << (e))
#define min(a, b)     ((a) < (b) -> (a) : (b))
#define max(a, b)     ((a) > (b) -> (a) : (b))
#define plusDrift(d)  (broken(NoDrift) -> (d) : 2 * (d))
#define AGES          (2 * LONGEST)
#define complete(e)   ((committed & ~entry[e].log) == 0)
#define serving(x)    (x.opened && x.wait == 0)
#define mayPropose    (newest < ENTRIES && me.opened)

inline choose(v, lo, hi) {
	v = lo;
	do
	:: v < hi -> v++
	:: break
	od;
	skip  /* a break may not lead straight into a d_step */
}

/* The new entry keeps the length: lease.propose. */
inline propose() {
	newest++;
	entry[newest].log = tail.log | only(newest);
	entry[newest].length = tail.length;
	entry[newest].worth = tail.length;
	me.last = newest;
	me.pending = me.pending | (me.deposed -> 0 : only(newest));
	printf("%d proposes entry %d\n", r, newest)
}

/* becomeLeader, and the part of extendLease that sets the wait. The news of a release may be lost. */
inline becomeLeader() {
	printf("%d is elected\n", r);
	for (i : 0 .. N - 1) {
		replica[i].deposed = replica[i].term != 0;
		replica[i].pending = replica[i].pending & tail.log
	}
	if
	:: released && pick || broken(NoWait) -> me.wait = 0
	:: else -> me.wait = max(0, plusDrift((broken(OwnLength) -> 1 : tail.length)) - me.quiet)
	fi;
	released = released && broken(LastingRelease);
	propose();
	me.term = newest
}

/* extendLease, for the oldest pending entry. */
inline apply() {
	e = 1;
	do
	:: !(me.pending & only(e)) -> e++
	:: else -> break
	od;
	printf("%d commits entry %d\n", r, e);
	committed = committed | entry[e].log;
	me.left = max(me.left, (broken(FromAck) -> entry[e].length : entry[e].worth));
	me.pending = me.pending & ~only(e);
	me.opened = true
}

/* renewLease and lease.declare. With the length unchanged, it stands for any other entry too. */
inline renewLease() {
	propose();
	tail.length = (serving(me) || broken(LowerEarly) -> pick : max(pick, tail.length));
	tail.worth = tail.length;
	me.left = (broken(KeepLongLease) -> me.left : min(me.left, tail.length));
	for (e : 1 .. ENTRIES) {
		if
		:: (me.pending & only(e)) && broken(UncommittedLength) -> entry[e].worth = tail.length
		:: (me.pending & only(e)) && !broken(UncommittedLength) && !broken(KeepLongProposals) ->
			entry[e].worth = min(entry[e].worth, tail.length)
		:: else
		fi
	}
	printf("it declares a length of %d\n", tail.length)
}

inline stepDown() {
	me.term = 0; me.wait = 0; me.left = 0; me.pending = 0;
	me.opened = false; me.deposed = false
}

/* A release counts only in the next term, and a deposed master's next term has begun already. */
inline release() {
	printf("%d gives the lease up\n", r);
	released = released || !me.deposed;
	if
	:: !broken(ServeAfterRelease) -> stepDown()
	:: else
	fi
}

inline advanceClock() {
	printf("%d's clock gains %d\n", r, pick);
	me.quiet = min(me.quiet + pick, AGES);
	me.wait = max(me.wait - pick, 0);
	me.left = max(me.left - pick, 0);
	for (e : 1 .. ENTRIES) {
		entry[e].worth = (me.pending & only(e) -> max(entry[e].worth - pick, 0) : entry[e].worth)
	}
	r++
}

inline act() {
	if
	:: !me.term && newest < ENTRIES && complete(me.last) ->
		choose(pick, 0, released);
		d_step { becomeLeader() }
	:: d_step { me.pending -> apply() }
	:: mayPropose ->
		choose(pick, 1, LONGEST);
		d_step { renewLease() }
	:: d_step { serving(me) || me.opened && broken(ReleaseEarly) -> release() }
	:: d_step { me.term -> printf("%d steps down\n", r); stepDown() }
	:: !me.term ->
		/* Any log at all, from a master, a snapshot, a late message or an old disk. */
		choose(pick, 0, newest);
		me.last = pick;
		me.quiet = 0;
		printf("%d receives, or restarts with, the log up to entry %d\n", r, pick)
	:: !me.term && broken(NoWaitFromStart) ->
		me.quiet = AGES;
		printf("%d restarts\n", r)
	fi
}

/*
 * Nobody holds a lease once a later master has served. So never do two hold
 * one, and the holder has applied all that any master has revealed. Nor is there
 * then an entry in flight whose commit would let out an answer that is made now.
 */
inline checkLeases() {
	for (i : 0 .. N - 1) {
		served = (serving(replica[i]) -> max(served, replica[i].term) : served)
	}
	for (i : 0 .. N - 1) {
		if
		:: serving(replica[i]) && replica[i].term < served ->
			assert(replica[i].left == 0);
			for (e : 1 .. ENTRIES) {
				assert(!(replica[i].pending & only(e)) || entry[e].worth == 0 && !broken(AnyCommit))
			}
		:: else
		fi
	}
}

/* To save states: a log that lacks a committed entry can win no election, so all such are alike. */
inline forgetStaleLogs() {
	inUse = 0; unapplied = 0;
	for (i : 0 .. N - 1) {
		if
		:: replica[i].term -> inUse = inUse | only(replica[i].last); unapplied = unapplied | replica[i].pending
		:: !replica[i].term && !complete(replica[i].last) -> replica[i].last = 0; replica[i].quiet = 0
		:: else
		fi
	}
	for (e : 1 .. ENTRIES) {
		entry[e].worth = (unapplied & only(e) -> entry[e].worth : 0);
		if
		:: !complete(e) && !((inUse | unapplied) & only(e)) -> entry[e].log = 0; entry[e].length = 0
		:: else
		fi
	}
}

#include "symmetry.h"

active proctype cell() {
	do
	:: atomic {
		if
		:: choose(r, 0, N - 1); act()
		:: do
		   :: r < N -> choose(pick, 1, 2); d_step { advanceClock() }
		   :: else -> break
		   od
		fi;
		skip;
		d_step { checkLeases(); forgetStaleLogs(); r = 0; pick = 0 };
		sortReplicas()
	}
	od
}
