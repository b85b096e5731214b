package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.Lease.State;
import java.time.Duration;

/** The rules of a session's lease (L2, L3). It is told the time, and its session guards it. */
final class LeaseTimer {
  /**
   * A moment on both of a Clock's scales. A jump of the wall clock shortens the lease, but not the
   * grace period, since the cell will say if it has ended the session.
   */
  record Moment(long now, long steady) {
    static Moment read() {
      return new Moment(Clock.SYSTEM.now(), Clock.SYSTEM.steady());
    }
  }

  /** Renewals also find a server that hangs, which must take well under P10's 5 s however long the lease. */
  private static final long MAX_RENEWAL_INTERVAL = Duration.ofSeconds(2).toNanos();

  /** How long a renewal may take to show that a jump only mended the wall clock. */
  private static final long CONFIRM_WITHIN = Timing.SECOND;

  private State state = State.JEOPARDY;
  private Duration granted;
  private long interval;
  private long renewAt;
  private long safeUntil;
  // These are steady times.
  private long safeUnlessJumped;
  private long confirmBy = Clock.NEVER; // once a jump has used up the lease
  private long period; // of the lease and the grace period
  private long graceUntil;
  private long giveUpAt;
  private long serial;
  private long lapses;

  LeaseTimer(Moment sent, Json terms) {
    take(sent, terms);
  }

  /** Takes the answer to a KeepAlive. A lapse counts even if nobody looked meanwhile. */
  void renew(Moment now, Moment sent, Json terms) {
    if (doubtLeft(now) > 0 || !at(now).state().isFinal()) {
      take(sent, terms);
    }
    if (now.now() < safeUntil) {
      confirmBy = Clock.NEVER;
    }
  }

  /**
   * Returns for how long a question about the lease should wait for a renewal, because only a jump of the wall clock has used
   * it up. Most jumps only mend that clock, and jeopardy would make a leader step down.
   */
  long doubtLeft(Moment now) {
    if (state != State.SAFE || now.now() < safeUntil) {
      return 0;
    }
    confirmBy = Math.min(confirmBy, now.steady() + CONFIRM_WITHIN);
    return Math.max(Math.min(confirmBy, safeUnlessJumped) - now.steady(), 0);
  }

  /** Puts off the end of a session in jeopardy, to at most twice its period from the last renewal. A sign grants nothing (L6). */
  void noteSignOfLife(Moment now) {
    if (isInJeopardy(now)) {
      giveUpAt = Math.max(giveUpAt, Math.min(now.steady(), graceUntil) + period);
    }
  }

  boolean isInJeopardy(Moment now) {
    return doubtLeft(now) == 0 && at(now).state() == State.JEOPARDY;
  }

  boolean hasEnded(Moment now) {
    return doubtLeft(now) == 0 && at(now).state().isFinal();
  }

  // We count from the send, since we cannot know how long the answer travelled.
  private void take(Moment sent, Json terms) {
    long safe = terms.duration("safe").toNanos();
    granted = terms.duration("granted");
    interval = Math.min(terms.duration("renew").toNanos(), MAX_RENEWAL_INTERVAL);
    renewAt = sent.now() + interval;
    long trusted = safe - safe / 10; // a time daemon may slow System.nanoTime by that much
    safeUntil = Math.max(safeUntil, sent.now() + trusted);
    safeUnlessJumped = Math.max(safeUnlessJumped, sent.steady() + trusted);
    period = terms.duration("giveUp").toNanos();
    graceUntil = Math.max(graceUntil, sent.steady() + period);
    giveUpAt = graceUntil;
    serial++;
  }

  Lease at(Moment now) {
    if (now.steady() >= giveUpAt) {
      become(State.EXPIRED);
    } else {
      become(now.now() < safeUntil ? State.SAFE : State.JEOPARDY);
    }
    var left = Duration.ofNanos(state == State.SAFE ? safeUntil - now.now() : 0);
    return new Lease(state, left, granted, serial, lapses);
  }

  /** Changes the state, unless that is final. */
  void become(State next) {
    if (next != state && !state.isFinal()) {
      lapses += state == State.SAFE ? 1 : 0;
      state = next;
      serial++;
    }
  }

  long renewAt() {
    return renewAt;
  }

  long interval() {
    return interval;
  }
}
