/*
 * The rejoin rule (P7), as in internal/consensus/rejoin.go, election.go and
 * voter.go, together with as much of Raft as it leans on.
 *
 * An office is one boot's bid for one term and, if it wins, its mastership.
 * What an office knows of a replica is kept with that replica, in a Record.
 *
 * Boots have no numbers here. Whatever names a boot has instead a flag, live,
 * which a restart clears. So replicas may restart any number of times.
 *
 * A request may arrive at any time after it was first sent, even when its sender
 * is gone. A reply is heard at once, or never, or (with LATE) at any later time.
 */

#ifndef N
#define N 3        /* replicas */
#endif
#ifndef TERMS
#define TERMS 2    /* the run starts with a master in term 1 */
#endif
#ifndef ENTRIES
#define ENTRIES 2  /* in each term but the last, which has only its opening entry */
#endif
#ifndef OFFICES
#define OFFICES 2  /* candidates and masters at one time: 2 or 3 */
#endif
#ifndef LATE
#define LATE 0     /* replies to masters that may be delayed at one time */
#endif
#ifndef SOUND_RESTARTS
#define SOUND_RESTARTS 1  /* whether a replica may also restart with its disk intact */
#endif
#ifndef RESTARTS
#define RESTARTS 0 /* in all; zero for any number */
#endif
#define MAJORITY (N / 2 + 1)
#ifndef BAD
#define BAD (N - MAJORITY)  /* disks that may be bad at one time */
#endif
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	AckBeforeSync,  /* a crash may lose an entry that was acknowledged */
	StartProven,    /* a restarted replica starts proven */
	UnprovenAcks,   /* an unproven replica's acknowledgements count */
	NoCatchUp,      /* proven without catching up */
	NoVouching,     /* proven without being vouched for */
	OldEntry,       /* vouched for by an entry proposed before the meeting */
	KeepMatch,      /* the master remembers what an old boot acknowledged */
	OldBoot,        /* an old boot's replies are taken for the new one's */
	AnyHeartbeat,   /* any heartbeat's commit index is believed */
	FullVotes,      /* unproven votes count in full */
	OneBadDisk,     /* only one bad disk is allowed for */
	NoConfirmation, /* no confirmation round */
	PresentTerm,    /* a replica votes again for its candidate in its present term */
	LostAgain       /* a lost replica is proven before its disk ceases to say lost */
};
#define broken(rule) (BREAK == rule)

/* Standings. */
#define PROVEN   1
#define UNPROVEN 2
#define LOST     3

typedef Record {
	bit live;             /* this is about the replica's present boot */

	unsigned vote : 2;    /* a candidate's: the standing that it came with, if any */
	bit confirmed;        /* in the latest round */

	bit benched;          /* a master's: probation */
	bit elector;
	unsigned bar : 3;     /* these two count the master's own entries */
	unsigned match : 3
};

typedef Reply {
	unsigned office : 2;  /* to which; plus one, or zero if there is no reply */
	unsigned index : 3;
	unsigned standing : 2;
	bit live;
	bit known;            /* FromBoot == f.boot */
	bit fresh             /* Round >= f.met */
};

typedef Replica {
	unsigned log : 15;    /* a set of entries; see upTo */
	unsigned term : 3;
	bit markedLost;       /* the disk ends here */

	unsigned standing : 2;
	unsigned office : 2;  /* which it holds; plus one, or zero */
	bit vouched;          /* it is lost, and word that it is proven is on its way */

	bit bad;              /* unknown to it: it has forgotten something, and is not yet proven */
	unsigned led : 3;     /* for PresentTerm alone: the last term that it won */

	Record record[OFFICES];
	Reply late
};

typedef Office {
	unsigned term : 3;    /* zero if vacant */
	bit won
};

/* What the master of a term did. It outlives the office. */
typedef Term {
	short inherited;
	unsigned last : 3;    /* how many entries it proposed; term 1's opening entry is left out */
	unsigned commit : 3
};

Replica replica[N];
Office office[OFFICES];
Term history[TERMS + 1];
byte badDisks, lateReplies, restarts;

byte r, o, t, k;          /* what this step has chosen: a replica, an office, a term, a count */
hidden byte i, j, count, sure, doubtful, reported, mayBeBad, theyLed;
hidden short theirs, synced;

#define me         replica[r]
#define rec        me.record[o]
#define each       replica[i].record[o]
#define T          office[o].term
#define min(a, b)  ((a) < (b) -> (a) : (b))
#define max(a, b)  ((a) > (b) -> (a) : (b))

/*
 * The log of term t's master, up to the k-th entry of its own. Later entries have
 * higher bits, so of two logs the greater number is the more up to date.
 */
#define upTo(t, k)     ((k) == 0 -> 0 : history[t].inherited | ((1 << (k)) - 1) << ((t) - 1) * ENTRIES)
#define holds(a, b)    (((b) & ~(a)) == 0)

inline choose(v, lo, hi) {
	v = lo;
	do
	:: v < hi -> v++
	:: break
	od
}

inline erase(x) {
	x.live = 0; x.vote = 0; x.confirmed = 0; x.benched = 0; x.elector = 0; x.bar = 0; x.match = 0
}

inline drop(x) {
	lateReplies--;
	x.office = 0; x.index = 0; x.standing = 0; x.live = 0; x.known = 0; x.fresh = 0
}

inline leaveOffice() {
	if
	:: me.office ->
		for (i : 0 .. N - 1) {
			erase(replica[i].record[me.office - 1]);
			if
			:: replica[i].late.office == me.office -> drop(replica[i].late)
			:: else
			fi
		}
		office[me.office - 1].term = 0;
		office[me.office - 1].won = false;
		me.office = 0
	:: else
	fi
}

inline enterTerm(new) {
	if
	:: new > me.term -> me.term = new; me.vouched = false; leaveOffice()
	:: else
	fi
}

inline prove(x) {
	x.standing = PROVEN;
	x.markedLost = x.markedLost && broken(LostAgain);
	x.vouched = false;
	badDisks = badDisks - x.bad;
	x.bad = false
}

/* ---- Restarts: restart.go ---- */

#define mayRestart (RESTARTS == 0 || restarts < RESTARTS)
#define mayGoBad   (mayRestart && (me.bad || badDisks < BAD))

inline restart() {
	restarts = restarts + (RESTARTS > 0);
	leaveOffice();
	me.standing = (me.markedLost -> LOST : (broken(StartProven) -> PROVEN : UNPROVEN));
	me.vouched = false;
	me.late.live = false;
	for (i : 0 .. OFFICES - 1) {
		me.record[i].live = false
	}
	printf("%d restarts in term %d with log %d, standing %d\n", r, me.term, me.log, me.standing)
}

/* To any log that there has been. The term is the least that fits; it may learn any other. */
inline rollBack(wiped) {
	badDisks = badDisks + !me.bad;
	me.bad = true;
	me.log = upTo(t, k);
	me.term = max(t, 1);
	me.markedLost = wiped;
	restart()
}

/* ---- Elections: election.go, voter.go ---- */

/* confirmVote and countConfirmation. */
#define voteStands (rec.live && rec.vote == me.standing && (me.standing == LOST || me.term == T))

/* Each vote begins a new round of confirmation, which the candidate itself answers at once. */
inline countVote() {
	for (i : 0 .. N - 1) {
		each.confirmed = replica[i].office == o + 1 || broken(NoConfirmation) && each.confirmed
	}
	rec.live = true;
	rec.vote = me.standing;
	rec.confirmed = rec.confirmed || broken(NoConfirmation)
}

inline campaign() {
	printf("%d campaigns for term %d\n", r, me.term + 1);
	enterTerm(me.term + 1);
	me.office = o + 1;
	T = me.term;
	countVote()
}

#define votesAgain (T == me.term && T == theyLed && !me.office)

inline considerCandidate() {
	for (i : 0 .. N - 1) {
		if
		:: replica[i].office == o + 1 -> theirs = replica[i].log; theyLed = replica[i].led
		:: else
		fi
	}
	if
	:: me.standing == LOST ->
		printf("%d reports to term %d's candidate that it is lost\n", r, T);
		countVote()
	:: me.standing != LOST && theirs >= me.log && (T > me.term || broken(PresentTerm) && votesAgain) ->
		printf("%d votes in term %d\n", r, T);
		enterTerm(T);
		countVote()
	:: else
	fi
}

inline tally() {
	sure = 0; doubtful = 0; reported = 0;
	for (i : 0 .. N - 1) {
		j = (each.confirmed -> each.vote : 0);
		sure = sure + (j == PROVEN);
		doubtful = doubtful + (j == UNPROVEN);
		reported = reported + (j == LOST)
	}
	mayBeBad = (broken(FullVotes) -> 0 : max(0, (broken(OneBadDisk) -> 1 : N - MAJORITY) - reported))
}
#define sufficient (sure + max(0, doubtful - mayBeBad) >= MAJORITY)

/* takeOffice and meetVoter. The master is its own follower, since its disk may lag. */
inline takeOffice() {
	printf("term %d has a master\n", T);
	assert(history[T].last == 0);  /* one master per term */
	office[o].won = true;
	history[T].last = 1;
	for (i : 0 .. N - 1) {
		if
		:: replica[i].office == o + 1 ->
			history[T].inherited = replica[i].log;
			replica[i].led = (broken(PresentTerm) -> T : 0);
			each.vote = PROVEN;
			prove(replica[i])
		:: else
		fi;
		j = (each.confirmed -> each.vote : 0);
		each.live = each.live && j;
		each.benched = j > PROVEN;
		each.bar = j > PROVEN;
		each.elector = j == UNPROVEN;
		each.vote = 0;
		each.confirmed = false
	}
}

inline winIfSufficient() {
	tally();
	if
	:: sufficient -> takeOffice(); skip
	:: else
	fi
}

/* ---- Replication and probation: node.go, master.go, rejoin.go ---- */

/* Term t's master sent its log up to k, or a heartbeat if k is zero. */
inline follow() {
	printf("%d follows term %d, up to its entry %d\n", r, t, k);
	enterTerm(t);
	if
	:: me.office && !office[me.office - 1].won -> leaveOffice()
	:: else
	fi;
	me.log = (holds(me.log, upTo(t, k)) -> me.log : upTo(t, k))
}

inline meet(isLive) {
	rec.live = isLive;
	rec.match = (broken(KeepMatch) -> rec.match : 0);
	rec.benched = true;
	rec.elector = false;
	rec.bar = history[T].last + (broken(OldEntry) -> 0 : 1);
	if
	:: me.late.office == o + 1 -> me.late.known = isLive && me.late.live; me.late.fresh = false
	:: else
	fi
}

#define present    (rec.live && me.term <= T)
#define vouchedFor (rec.elector || history[T].commit >= rec.bar || broken(NoVouching))
#define caughtUp   (rec.match >= rec.bar || broken(NoCatchUp))

/* hearFollower and reviewProbation. */
inline hear(acked, claimed) {
	rec.match = max(rec.match, acked);
	if
	:: rec.benched && (claimed == PROVEN || vouchedFor && caughtUp) ->
		rec.benched = false; rec.elector = false; rec.bar = 0;
		if
		:: present && me.standing == UNPROVEN -> prove(me)
		:: present && me.standing == LOST -> me.vouched = true
		:: else
		fi
	:: else
	fi;
	for (j : history[T].commit + 1 .. history[T].last) {
		count = 0;
		for (i : 0 .. N - 1) {
			count = count + (each.match >= j && (!each.benched || broken(UnprovenAcks)))
		}
		history[T].commit = (count >= MAJORITY -> j : history[T].commit)
	}
	printf("term %d's master hears %d, and has committed %d\n", T, r, history[T].commit)
}

inline replyAtOnce() {
	follow();
	if
	:: !rec.live -> meet(true)
	:: else
	fi;
	hear(k, me.standing)
}

inline replyLate() {
	follow();
	lateReplies++;
	me.late.office = o + 1; me.late.index = k; me.late.standing = me.standing;
	me.late.live = true; me.late.known = rec.live; me.late.fresh = true
}

/* recognise. */
inline hearLateReply() {
	printf("%d's late reply arrives\n", r);
	if
	:: me.late.known || !me.late.fresh && broken(OldBoot) -> hear(me.late.index, me.late.standing)
	:: !me.late.known && me.late.fresh -> meet(me.late.live); hear(me.late.index, me.late.standing)
	:: else
	fi;
	drop(me.late)
}

/* ---- The cell ---- */

/* A committed entry is on some disk, and in the log of every later master. */
inline checkCommitted() {
	for (j : 1 .. TERMS) {
		theirs = upTo(j, history[j].commit);
		count = 0;
		for (i : 0 .. N - 1) {
			count = count + holds(replica[i].log, theirs)
		}
		assert(count > 0);
		for (i : j + 1 .. TERMS) {
			assert(history[i].last == 0 || holds(history[i].inherited, theirs))
		}
	}
}

/* What a heartbeat would say is committed is in the follower's log, unless that ends first. */
inline checkHeartbeat() {
	theirs = upTo(T, min(rec.match, history[T].commit));
	assert(me.term > T || !(rec.live || broken(AnyHeartbeat)) || holds(me.log, theirs) || holds(theirs, me.log))
}

/*
 * To save states, erase what can make no more difference: a vote that cannot be
 * confirmed, and a probation that meeting the replica afresh would do as well as.
 */
#define hopeless  (rec.benched && (!present || rec.bar > ENTRIES))
#define spent     (!rec.benched && rec.match <= history[T].commit && (!present || me.standing == PROVEN))
#define remembers (me.late.office == o + 1 || \
	broken(KeepMatch) || broken(AnyHeartbeat) || broken(UnprovenAcks) || broken(NoCatchUp))

inline checkAndTidy() {
	checkCommitted();
	for (o : 0 .. OFFICES - 1) {
		for (r : 0 .. N - 1) {
			if
			:: office[o].won ->
				checkHeartbeat();
				if
				:: (hopeless || spent) && !remembers -> erase(rec)
				:: else
				fi
			:: !office[o].won && rec.vote && !rec.confirmed && !voteStands -> erase(rec)
			:: else
			fi
		}
	}
	r = 0; o = 0; t = 0; k = 0
}

/* A master that misses a proven replica's reply only commits less, so that is left out. */
#define leads(n)     (office[n].won && office[n].term == t)
#define mayGoUnheard (t >= me.term && (me.standing != PROVEN || !(leads(0) || leads(1) || leads(OFFICES - 1))))

inline actAlone() {
	if
	:: d_step { mayRestart && (SOUND_RESTARTS || me.bad) -> restart() }
	:: d_step { mayGoBad -> rollBack(false) }  /* t and k are zero: the founding */
	:: d_step { mayGoBad -> rollBack(true) }
	:: d_step { me.vouched -> printf("%d is proven\n", r); prove(me) }
	:: d_step { me.term < TERMS -> printf("%d learns of a later term\n", r); enterTerm(me.term + 1) }
	:: choose(t, 1, TERMS);
		if
		:: history[t].last && (mayGoBad || mayGoUnheard) ->
			choose(k, 1, history[t].last);
			if
			:: d_step { mayGoBad -> rollBack(false) }
			:: d_step { mayGoUnheard -> follow() }
			fi
		:: else
		fi
	fi
}

/* Each term has a usual office, so that fewer states differ only in which is used. */
#define usual   (me.term % OFFICES)
#define vacancy (!T && (o == usual || office[usual].term))

inline actWithOffice() {
	if
	:: d_step { vacancy && me.term < TERMS && me.standing != LOST -> campaign() }
	:: d_step { T && !office[o].won && !rec.vote -> considerCandidate(); winIfSufficient() }
	:: d_step { rec.vote && !rec.confirmed && voteStands -> printf("%d confirms\n", r); rec.confirmed = true; winIfSufficient() }
	:: d_step { office[o].won && me.office == o + 1 && history[T].last < ENTRIES && T < TERMS ->
		history[T].last++;
		printf("%d proposes entry %d of term %d\n", r, history[T].last, T) }
	:: office[o].won && T >= me.term ->
		t = T;
		choose(k, 0, history[t].last);
		if
		:: d_step { replyAtOnce() }
		:: d_step { broken(AckBeforeSync) -> synced = me.log; replyAtOnce(); me.log = synced; restart() }
		:: d_step { lateReplies < LATE && !me.late.office -> replyLate() }
		fi
	:: d_step { me.late.office == o + 1 -> hearLateReply() }
	:: else
	fi
}

#include "symmetry.h"

active proctype cell() {
	d_step {
		for (i : 0 .. N - 1) {
			replica[i].term = 1;
			replica[i].standing = PROVEN;
			replica[i].record[0].live = true
		}
		replica[0].office = 1;
		office[0].term = 1;
		office[0].won = true
	};
	do
	:: atomic {
		choose(r, 0, N - 1);
		if
		:: actAlone()
		:: choose(o, 0, OFFICES - 1); actWithOffice()
		fi;
		skip;
		d_step { checkAndTidy() };
		sortReplicas()
	}
	od
}
