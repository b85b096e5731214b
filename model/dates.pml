/*
 * The dates of stamps, while one of two wall clocks steps at any moment: consensus/stamp.go and wallclock.go.
 *
 * A time of day is its error, in units that are larger than maxSkew: 0 is right. Only two voters are up, so
 * each disagreement is a tie. Replica 0 has the clock that steps. Either may be master.
 *
 * Invariants: the log never bears a wrong date, and the replica whose clock is right never goes by the other.
 * With OLD=1 an earlier release may write a wrong date once. Then a follower whose clock is
 * right must go by it again as soon as it has a master, a right date and a pong.
 */

#define ReadsCalendar 1 /* a stamp's reading has the correction of the last pong */
#define ReadsOwnClock 2 /* it has none */
#define TieNeverReopens 3 /* a broken tie stays so, whatever the log later says */

#ifndef BREAK
#define BREAK 0
#endif
#ifndef OLD
#define OLD 0
#endif

#define NONE 2
#define dist(a, b) ((a) > (b) -> (a) - (b) : (b) - (a))
#define isBorneOut(i) (dist(told[i], date) < dist(wall[i], date))

short wall[2], told[2], correction[2]; /* told is the other's clock, by its last pong */
short date, reading;
byte master = 0;
bool wasMisdated;

/* peerHealth.compareWallClocks */
inline pong(i) {
	told[i] = wall[1 - i];
	if
	:: master != NONE && isBorneOut(i) -> correction[i] = told[i] - wall[i]
	:: (master == NONE || BREAK == TieNeverReopens) && correction[i] == told[i] - wall[i] -> skip
	:: else -> correction[i] = 0
	fi;
	assert(i == 0 || correction[1] == 0 || wasMisdated && (master == NONE || date != 0))
}

/* peerHealth.readForStamp */
inline read() {
#if BREAK == ReadsCalendar
	reading = wall[master] + correction[master]
#elif BREAK == ReadsOwnClock
	reading = wall[master]
#else
	reading = (isBorneOut(master) -> told[master] : wall[master])
#endif
}

active proctype cell() {
	do
	:: wall[0] = -1
	:: wall[0] = 0
	:: wall[0] = 1
	:: atomic { pong(0) }
	:: atomic { pong(1) }
	:: master = NONE
	:: atomic { master == NONE -> if :: master = 0 :: master = 1 fi; read() }
	/* leader.stamp. The next reading is taken before this stamp is in the log. */
	:: atomic { master != NONE -> short confirmed; confirmed = reading; read(); date = confirmed; assert(date == 0 || wasMisdated) }
	:: atomic { OLD && !wasMisdated && master == 0 -> date = wall[0]; wasMisdated = true }
	od
}
