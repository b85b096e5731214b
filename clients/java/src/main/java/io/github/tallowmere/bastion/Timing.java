package io.github.tallowmere.bastion;

import java.util.concurrent.ThreadLocalRandom;

/** The times by which the library uses the network, in nanoseconds. A hung server must cost a call well under 5 s (P10). */
final class Timing {
  static final long SECOND = 1_000_000_000;

  /** How long a server has to say anything at all, beyond two round trips. */
  static final long PATIENCE = SECOND;

  static final long MAX_PATIENCE = 3 * PATIENCE;
  static final long PING_AFTER_REQUEST = PATIENCE / 4;
  static final long PING_INTERVAL = PATIENCE;

  /** A connection that has been silent for so long is closed. A crowded server may take most of it over a handshake. */
  static final long DEAD_AFTER = 10 * PATIENCE;

  /** A server itself closes a connection that has been idle for two minutes. */
  static final long IDLE_CALLS = 90 * SECOND;

  static final long IDLE_OTHERS = 10 * SECOND;

  /** The first pause before anything that has failed is tried again. */
  static final long FIRST_PAUSE = SECOND / 40;

  private Timing() {}

  /** Returns a time from the upper half of a pause, so that a fleet does not act as one. */
  static long jitter(long pause) {
    return pause - ThreadLocalRandom.current().nextLong(pause / 2 + 1);
  }
}
