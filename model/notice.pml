/*
 * Notice (C12), as in internal/core/relay/notice.go and internal/core/session/notice.go: a client may use its copy
 * for a stated time after it has acknowledged a wide invalidation, and its proxy waits for that time too.
 *
 * There is one name, one client and one proxy; wide.pml has clients that move, and answers that are overtaken.
 * An invalidation that has been told may arrive at any later time, with any notice. Acknowledgements may be late or lost.
 * The master may fail any number of times, with its wait declared (F5) or not. Clocks are perfect.
 */

#define LEASE 3       /* the cache lease, in steps of time */
#ifndef HORIZON
#define HORIZON 0     /* with 1, a failover may lose what the proxy knew, and a cache can outlive that. See journal/horizon.md */
#endif
#ifndef BREAK
#define BREAK Nothing
#endif

/* The rules that -DBREAK can break. */
mtype = {
	Nothing,
	NoWait,        /* the proxy acknowledges as soon as its client has */
	FromTelling,   /* it counts the notice from when it gave it */
	WithdrawLeave, /* it tells a client that has notice of no later invalidation */
	PastLease,     /* notice outlasts the cache lease that the client had when it came */
	Prolonged,     /* a second notice takes the place of the first */
	OutlastsPlain, /* an invalidation with no notice does not end an earlier one */
	HorizonIgnored,/* the cache is kept, whenever the last master proposed its last entry */
	NoticeIsKept,  /* a copy that was on notice is valid again when the cache is carried over */
	NeverKept      /* no rule: this shows that the cache is sometimes kept */
};
#define broken(rule) (BREAK == rule)

#define less(a) ((a) > 0 -> (a) - 1 : 0)
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The client. */
bool valid, stale;
byte leaseLeft, noticeLeft;
bool hasGap;    /* its last renewal was an earlier master's, by another connection */
bool inHorizon; /* that master proposed nothing after that renewal's lease had ended */
bool hadNotice; /* for NoticeIsKept */

/* An acknowledgement of the present invalidation, on its way. */
bool acked;
byte ackedNotice;

/* The proxy. */
bool leave, owed;
byte cacherLeft, noticesLeft; /* wideCacher.until, wideInvalidation.until */
byte sinceTold;

/* The master, whose record of the lease stands for the proxy's too. */
byte granted;
bool changing;
byte awaited;                 /* how much longer it waits for the proxy */
byte declaredLeft;

inline start(expiredIn) {
	changing = true; awaited = min(granted, expiredIn); declaredLeft = expiredIn;
	acked = false; ackedNotice = 0; noticesLeft = 0; sinceTold = 0;
	cacherLeft = (leave -> granted : 0);
	owed = owed || leave
}

/* Session.invalidate */
inline invalidate(notice) {
	if
	:: notice == 0 && broken(OutlastsPlain)
	:: notice > 0 && (valid || noticeLeft > 0 && broken(Prolonged)) && leaseLeft > 0 ->
		noticeLeft = (broken(PastLease) -> notice : min(notice, leaseLeft))
	:: else -> noticeLeft = min(noticeLeft, notice)
	fi;
	valid = false
}

/* Session.renew. Renewals arrive at once or never, so a horizon ends with its lease. */
inline renew() {
	if
	:: hasGap && leaseLeft == 0 && !inHorizon -> valid = false; noticeLeft = 0
	:: hasGap && leaseLeft == 0 && inHorizon -> assert(!(broken(NeverKept) && valid)); valid = valid || hadNotice
	:: else
	fi;
	granted = LEASE; leaseLeft = LEASE; hasGap = false; inHorizon = HORIZON
}

inline hear(notice) { invalidate(notice); hadNotice = broken(NoticeIsKept) && noticeLeft > 0; acked = true; ackedNotice = (noticeLeft > 0 -> notice : 0) }

active proctype all() {
	do
	:: d_step { !changing -> valid = true; stale = false; noticeLeft = 0; leave = true } /* a read, with leave to cache */
	:: d_step { granted = LEASE }                                                        /* a renewal that is lost */
	:: d_step { !owed -> renew() }
	:: d_step { owed -> renew(); hear(0) }                                               /* C5 */

	:: d_step { owed -> hear(0) }
	:: d_step { owed -> hear(1) }
	:: d_step { owed -> hear(2) }
	:: d_step { invalidate(0) } /* an earlier one */
	:: d_step { invalidate(2) }
	:: d_step { acked -> acked = false; ackedNotice = 0 }
	:: d_step { acked -> /* Relay.noteAcknowledged */
		leave = leave && (!changing || ackedNotice > 0 && !broken(WithdrawLeave));
		ackedNotice = ackedNotice - (broken(FromTelling) -> min(sinceTold, ackedNotice) : 0);
		noticesLeft = (broken(NoWait) -> 0 : max(noticesLeft, min(cacherLeft, ackedNotice)));
		cacherLeft = 0; owed = false; acked = false; ackedNotice = 0
	}

	:: d_step { !changing -> start(LEASE) }
	:: d_step { changing && cacherLeft == 0 && noticesLeft == 0 -> awaited = 0 }         /* the proxy acknowledges */
	:: d_step { changing && awaited == 0 ->
		changing = false; stale = true;
		inHorizon = inHorizon && (hasGap || leaseLeft > 0 || broken(HorizonIgnored))
	}
#if HORIZON
	:: d_step { !hasGap -> /* a failover, and the client moves to a proxy that is told of its interests */
		hasGap = true; changing = false; granted = LEASE; owed = false; leave = true; acked = false; ackedNotice = 0
	}
#endif
	:: d_step { changing -> changing = false }                                           /* a failover */
	:: d_step { changing -> granted = LEASE; start(declaredLeft) }                       /* one after the wait was declared */

	:: d_step {
		leaseLeft = less(leaseLeft); noticeLeft = less(noticeLeft);
		cacherLeft = less(cacherLeft); noticesLeft = less(noticesLeft); sinceTold = min(sinceTold + 1, LEASE);
		granted = less(granted); awaited = less(awaited); declaredLeft = less(declaredLeft)
	}
	:: assert(!(stale && leaseLeft > 0 && (valid || noticeLeft > 0))) /* P4 */
	od
}
