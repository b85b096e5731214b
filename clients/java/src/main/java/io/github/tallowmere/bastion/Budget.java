package io.github.tallowmere.bastion;

/** How often a client's calls, all together, may repeat themselves to servers that are slow or that refuse. Renewals are exempt. */
final class Budget {
  private static final long INTERVAL = Timing.SECOND / 100;
  private static final long BURST = 50 * INTERVAL;

  private long paidUntil;

  /** Returns whether there may be a repeat now, and if so counts it. */
  synchronized boolean take() {
    long now = Clock.SYSTEM.steady();
    if (paidUntil > now + BURST) {
      return false;
    }
    paidUntil = Math.max(paidUntil, now) + INTERVAL;
    return true;
  }

  /** Takes back a repeat that was not made. */
  synchronized void refund() {
    paidUntil -= INTERVAL;
  }
}
