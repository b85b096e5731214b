/*
 * When a client waits on past its grace period (the rule L6), as in internal/core/session/extension.go.
 *
 * One client holds a lock. The whole cell goes down, at any time and any number of times. Each new master keeps the
 * session for a lease and a grace period (F2), and may then give the lock to a rival. While the servers are crowded
 * they answer no KeepAlive, but give the client a sign of life at least once in SIGN_EVERY steps. Signs are not
 * authenticated, so with FORGED=1 they may also come at any other time. Clocks are perfect: session.pml and lease.pml have the rest.
 */

#define LEASE 4
#define GRACE 6
#define RENEW_EVERY 1 /* while a master has time for it */
#define SIGN_EVERY 2
#define TRANSIT 2     /* the longest that a renewal is on its way */
#define PERIOD (LEASE + GRACE)
#define OLDEST (3 * PERIOD)
#ifndef FORGED
#define FORGED 0
#endif
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	NoExtension,     /* the client gives up at the end of its grace period */
	NeedsHandshake,  /* only a server that has had time for the client can tell it to wait */
	ShortBound,      /* it waits on for only one more lease */
	NoBound,         /* it waits for as long as there are signs */
	NeedsNoSign,     /* it waits on though the cell is dead */
	SignIsRenewal,   /* a sign ends its jeopardy */
	CountsFromReply, /* after so long a wait, it counts the lease from when the renewal comes */
	MasterWaitsToo   /* the master keeps a session for as long as its servers are crowded */
};
#define broken(rule) (BREAK == rule)
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define less(a)   ((a) > 0 -> (a) - 1 : 0)
#define older(a)  min((a) + 1, OLDEST)

mtype = { Down, Crowded, Serving };
mtype cell = Serving;
byte keeps = LEASE; /* for how much longer the master keeps the session */
bool ended;         /* it has not, and a rival has the lock */

/* The client. */
byte age;           /* since it sent the KeepAlive that was last answered */
byte safeFor = LEASE;
byte extendedFor;   /* what is left of a lease and a grace period from the last sign */
bool gaveUp;
bool inTransit;     /* a renewal is on its way */
byte transitAge;

/* The truth. */
byte downFor, quietFor;
byte sinceOwed;     /* since the last renewal or election */
bool promised;      /* the client was being renewed, and the first master since came within the grace period */
bool hadSign;       /* since it was last renewed */

#define bound   (broken(NoBound) -> OLDEST : (broken(ShortBound) -> PERIOD + LEASE : 2 * PERIOD))
#define waitsOn (!broken(NoExtension) && (extendedFor > 0 || broken(NeedsNoSign)) && age < bound)

/* lease.noteSignOfLife */
inline sign() {
	quietFor = 0;
	if
	:: safeFor == 0 && !broken(NeedsHandshake) ->
		hadSign = true; extendedFor = PERIOD;
		safeFor = (broken(SignIsRenewal) -> LEASE : 0)
	:: else
	fi
}

/* Session.advance, and the master's sweep. */
inline step() {
	age = older(age); safeFor = less(safeFor); extendedFor = less(extendedFor);
	transitAge = (inTransit -> transitAge + 1 : 0);
	gaveUp = gaveUp || age >= PERIOD && !waitsOn;
	if
	:: cell == Down -> downFor = older(downFor)
	:: else ->
		keeps = (broken(MasterWaitsToo) && cell == Crowded -> keeps : less(keeps));
		sinceOwed = older(sinceOwed);
		ended = ended || keeps == 0
	fi;
	quietFor = (cell == Crowded && !gaveUp -> quietFor + 1 : 0);

	assert(!(safeFor > 0 && ended));            /* it holds nothing that a rival has */
	assert(ended || sinceOwed < PERIOD);        /* the master's deadline has not moved */
	assert(gaveUp || age < 2 * PERIOD);         /* the wait is bounded */
	assert(gaveUp || age < PERIOD || hadSign);  /* with no sign, it ends with the grace period */
	assert(!(promised && cell == Crowded && gaveUp && !ended)) /* it does not give up what the master is keeping for it */
}

active proctype world() {
end:	do
	:: d_step { cell == Serving && !ended && !gaveUp && !inTransit -> keeps = max(keeps, LEASE); sinceOwed = 0; inTransit = true; transitAge = 0 }
	:: d_step {
		inTransit ->
		inTransit = false;
		if
		:: !gaveUp ->
			age = transitAge; hadSign = false; extendedFor = 0; promised = false;
			safeFor = (broken(CountsFromReply) -> LEASE : LEASE - transitAge)
		:: else
		fi
	}
	:: d_step { cell != Down -> promised = cell == Serving && age <= RENEW_EVERY && !inTransit; cell = Down; downFor = 0 }
	:: d_step { cell == Down -> cell = Crowded; keeps = PERIOD; sinceOwed = 0; promised = promised && downFor <= GRACE; downFor = 0 }
	:: d_step { cell == Crowded -> cell = Serving; promised = false }
	:: d_step { (cell == Crowded || FORGED) && !gaveUp -> sign() }
	:: d_step { quietFor < SIGN_EVERY && !(inTransit && transitAge == TRANSIT) -> step() }
	od
}
