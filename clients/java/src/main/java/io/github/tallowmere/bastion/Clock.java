package io.github.tallowmere.bastion;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The clock for leases, in nanoseconds (L2). System.nanoTime stands still while the machine sleeps,
 * and may in a paused virtual machine. The wall clock then jumps ahead of it, so this adds each such
 * jump. One that only mends the wall clock costs a renewal, and never a wrong answer.
 */
final class Clock {
  /** The longest that a thread waits without reading this clock, since no timer counts the jumps. */
  static final long TICK = Duration.ofMillis(200).toNanos();

  static final long NEVER = Long.MAX_VALUE;

  private static final long MIN_JUMP = Duration.ofMillis(100).toNanos();

  static final Clock SYSTEM = new Clock(System::nanoTime, () -> System.currentTimeMillis() * 1_000_000);

  private final LongSupplier monotonic;
  private final LongSupplier wall;
  private final long origin;
  private long offset; // wall less monotonic, after the last jump either way
  private long jumped;

  Clock(LongSupplier monotonic, LongSupplier wall) {
    this.monotonic = monotonic;
    this.wall = wall;
    origin = monotonic.getAsLong();
    offset = readOffset();
  }

  synchronized long now() {
    long jump = readOffset() - offset;
    if (Math.abs(jump) > MIN_JUMP) {
      offset += jump;
      jumped += Math.max(jump, 0);
    }
    return steady() + jumped;
  }

  /** Returns a time that does not jump, for timeouts. */
  long steady() {
    return monotonic.getAsLong() - origin;
  }

  /** Returns the steady time at which a timeout ends. */
  static long after(Duration timeout) {
    return timeout.toDays() > 36_500 ? NEVER : SYSTEM.steady() + timeout.toNanos();
  }

  /** Is right however long the thread is held between its readings. */
  private long readOffset() {
    while (true) {
      long before = monotonic.getAsLong();
      long time = wall.getAsLong();
      long after = monotonic.getAsLong();
      if (after - before <= MIN_JUMP / 10) {
        return time - after;
      }
    }
  }
}
