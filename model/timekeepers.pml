/*
 * How a master whose clock may stop knows that it has not (the rule "verified"), as in internal/core/master/lease/timekeepers.go.
 * session.pml takes from here that such a stop breaks every streak in time.
 *
 * There are three replicas, and the only proxy stops whenever the master does. A session may expire once its lease
 * is over by verifiedUntil, unless it is cut off. So verifiedUntil must never pass a stop that has not cut it off.
 * Polls, which stand for heartbeats too, and their answers take any time, or are lost. The clocks are perfect, but for one stop.
 */

#ifndef STEPS
#define STEPS 2     /* of time in a run, besides the stop */
#endif
#ifndef HANDOVERS
#define HANDOVERS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1  /* of followers */
#endif
#define TIMEOUT 1   /* the longest gap in a streak, and the longest round trip that counts */
#define LIMIT 0     /* by how much a timekeeper's lead may grow */
#define STOP (TIMEOUT + 1 + HANDOVERS) /* longer than the way to a timekeeper, and across a handover than TIMEOUT too */
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. The first group expire too soon, and the last gives a grace period for nothing. */
mtype = {
	Nothing,
	OnlyProxies,     /* followers are no timekeepers */
	ByArrival,       /* an answer speaks for the time until it arrived, and not until it was asked for */
	UnprovenIsSound, /* an answer that proves no stop shows that there was none */
	SlowFirstAnswer, /* a timekeeper counts from its first answer, however long that took */
	NewRunVouches,   /* a timekeeper speaks for the time before its first answer */
	SameInstant,     /* or for the instant of that answer, though a stop takes no time on the master's clock */
	LeadFollows,     /* each answer is compared only with the one before */
	NoOwnReading,    /* a successor does not compare its own clock with the note */
	NoLeadsInNote,   /* a successor starts its comparisons afresh */

	SlowIsStopped    /* an answer that does not rule out a stop proves one */
};
#define broken(rule) (BREAK == rule)
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The truth. */
byte clock[3] = 1, steps, handovers, restarts;
byte master;
bool handingOver;  /* the note is written, and the next replica has yet to take office */
bool stopped;
bool owed;         /* the stop was a master's, or its successor's during a handover */
byte stoppedAt;    /* on the master's clock; zero if that was its predecessor's stop */
bool troubled;     /* a timekeeper was lost, or a handover, or the way to its successor, was slow */

/* One poll for each follower. */
#define NONE 0
#define ASKED 1
#define ANSWERED 2
byte poll[3], askedAt[3], reading[3];

/* What the master knows, by its own clock. In a note, lead is what each clock should read. */
bool known[3], counts[3];
short lead[3];
byte since[3], heardAt[3], verified[3];
byte verifiedUntil = 1;
bool cutOff;

#define now clock[master]
#define successor ((master + 1) % 3)
#define answering(f) (counts[f] && now - heardAt[f] <= TIMEOUT)
#define linked(f) (answering(f) && (since[f] < verifiedUntil + broken(SameInstant) || broken(NewRunVouches) || broken(NoLeadsInNote) && handovers > 0))
byte i;

inline endPoll(f) { poll[f] = NONE; askedAt[f] = 0; reading[f] = 0 }
inline forget(f) { known[f] = false; counts[f] = false; lead[f] = 0; since[f] = 0; heardAt[f] = 0; verified[f] = 0 }

/* timekeepers.hear */
inline hear(f) {
	if
	:: !known[f] -> known[f] = true; lead[f] = reading[f] - askedAt[f]
	:: else
	fi;
	cutOff = cutOff || reading[f] - (broken(SlowIsStopped) -> askedAt[f] : now) - lead[f] > LIMIT;
	if
	:: now - askedAt[f] <= TIMEOUT || broken(SlowFirstAnswer) ->
		since[f] = (counts[f] -> since[f] : now);
		counts[f] = true; heardAt[f] = now;
		if
		:: reading[f] - askedAt[f] - lead[f] <= LIMIT || broken(UnprovenIsSound) -> verified[f] = (broken(ByArrival) -> now : askedAt[f])
		:: else
		fi
	:: else
	fi;
	lead[f] = (broken(LeadFollows) -> reading[f] - askedAt[f] : min(lead[f], reading[f] - askedAt[f]));
	endPoll(f)
}

/* timekeepers.verify and Table.Sweep. One follower makes a quorum. */
inline sweep() {
	for (i : 0 .. 2) {
		verifiedUntil = (linked(i) -> max(verifiedUntil, verified[i]) : verifiedUntil)
	}
	i = 0;
	if
	:: !linked(0) && !linked(1) && !linked(2) && (answering(0) || answering(1) || answering(2)) -> cutOff = true; troubled = true
	:: else
	fi;
	assert(!cutOff || stopped || troubled);
	assert(!owed || (broken(OnlyProxies) -> now <= stoppedAt : cutOff || verifiedUntil <= stoppedAt))
}

/* timekeepers.handOver */
inline writeNote() {
	for (i : 0 .. 2) {
		known[i] = i == master || linked(i);
		lead[i] = (known[i] -> now + lead[i] : 0);
		counts[i] = false; since[i] = 0; heardAt[i] = 0; verified[i] = 0;
		endPoll(i)
	}
	i = 0;
	troubled = troubled || lead[successor] != clock[successor];
	stoppedAt = 0; verifiedUntil = 0; handingOver = true; handovers++
}

/* timekeepers.inherit. It keeps what is left of each lease, so those that were running when it stopped still are. */
inline takeOffice() {
	master = successor; handingOver = false;
	if
	:: !broken(NoOwnReading) && (!known[master] || now - lead[master] > TIMEOUT) -> cutOff = true; troubled = true
	:: else
	fi;
	for (i : 0 .. 2) {
		if
		:: i != master && known[i] && !broken(NoLeadsInNote) ->
			lead[i] = lead[i] - lead[master]; counts[i] = true; since[i] = 0; heardAt[i] = now
		:: i != master && broken(NoLeadsInNote) -> forget(i)
		:: else
		fi
	}
	i = 0;
	forget(master);
	stoppedAt = (stoppedAt > 0 -> now : 0); verifiedUntil = now
}

inline stop(r) {
	stopped = true;
	owed = r == (handingOver -> successor : master);
	stoppedAt = (owed -> clock[r] : 0);
	for (i : 0 .. 2) {
		clock[i] = clock[i] + (i == r -> 0 : STOP)
	}
	i = 0
}

#define serves (!handingOver && !cutOff)
#define follower(f) \
	:: d_step { serves && f != master && poll[f] == NONE -> poll[f] = ASKED; askedAt[f] = now } \
	:: d_step { serves && poll[f] == ASKED -> poll[f] = ANSWERED; reading[f] = clock[f] } \
	:: d_step { serves && poll[f] == ANSWERED -> hear(f) } \
	:: d_step { serves && poll[f] != NONE -> endPoll(f) } \
	:: d_step { serves && f != master && restarts < RESTARTS -> restarts++; forget(f); endPoll(f) } \
	:: d_step { !cutOff && !stopped -> stop(f) }

active proctype cell() {
	/* No proxy hears of a master before a quorum has answered its first poll. */
	d_step { known[1] = true; counts[1] = true; heardAt[1] = 1 };
end:	do
	follower(0)
	follower(1)
	follower(2)
	:: d_step { !cutOff && steps < STEPS -> steps++; clock[0]++; clock[1]++; clock[2]++ }
	:: d_step { !handingOver -> sweep() }
	:: d_step { serves && handovers < HANDOVERS -> sweep(); writeNote() }
	:: d_step { handingOver && !cutOff -> takeOffice() }
	:: handingOver && cutOff -> break
	od
}
