package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Names a session's changes, so that each takes effect at most once (P8). One that is under way has a lane to itself. */
final class Tickets {
  static final int ALL_LANES = 1024;

  /** The rest are for letting go, which claims that wait must not be able to prevent. */
  static final int ORDINARY_LANES = ALL_LANES - 64;

  record Ticket(long number, int lane) {}

  private final BitSet inUse = new BitSet();
  private long lastNumber;

  synchronized Ticket take(int lanes, long deadline, Runnable check) throws InterruptedException {
    while (inUse.nextClearBit(0) >= lanes) {
      check.run();
      long left = deadline - Clock.SYSTEM.steady();
      if (left <= 0) {
        throw new BastionException(Kind.UNAVAILABLE, "the session has " + lanes + " changes and claims under way already");
      }
      TimeUnit.NANOSECONDS.timedWait(this, Math.min(left, Clock.TICK));
    }
    int lane = inUse.nextClearBit(0);
    inUse.set(lane);
    return new Ticket(++lastNumber, lane);
  }

  synchronized void giveBack(Ticket ticket) {
    inUse.clear(ticket.lane());
    notifyAll();
  }
}
