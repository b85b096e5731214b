package io.github.tallowmere.bastion;

import java.time.Duration;

/**
 * Where a session stands at one moment.
 *
 * @param state whether it may act as a holder
 * @param left for how much longer it is sure to be safe
 * @param granted the length of its lease, as the cell counts it
 * @param serial rises at each renewal and each change of state
 * @param lapses how often it has stopped being safe
 */
public record Lease(State state, Duration left, Duration granted, long serial, long lapses) {
  /** The state of a session. */
  public enum State {
    /** Nobody else can be given its locks. */
    SAFE,
    /** Its lease has run out unconfirmed. It must act as the holder of nothing, and may become safe again. */
    JEOPARDY,
    /** It has been lost, with its locks and ephemeral files. */
    EXPIRED,
    /** Its client has been closed. */
    CLOSED;

    /** Returns whether no other state can follow. */
    public boolean isFinal() {
      return this == EXPIRED || this == CLOSED;
    }
  }
}
