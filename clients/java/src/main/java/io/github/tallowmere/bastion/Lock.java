package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Lease.State;
import java.util.concurrent.Future;

/**
 * One grant of a lock. <b>Having this object does not prove that you still hold the lock.</b> Stop when
 * {@link #isHeld} is false. You can be paused just after any such test, so also send the {@link #sequencer}
 * with all that you do as the holder.
 */
public final class Lock implements AutoCloseable {
  private final Session session;
  private final long claim;
  private final Sequencer sequencer;
  private volatile boolean givenUp;
  private Future<?> releasing;

  Lock(Session session, long claim, Sequencer sequencer) {
    this.session = session;
    this.claim = claim;
    this.sequencer = sequencer;
  }

  /** Returns the proof of this grant. */
  public Sequencer sequencer() {
    return sequencer;
  }

  /** Returns the session that holds it. */
  public Session session() {
    return session;
  }

  /** Returns whether the lock is surely held at this moment. It turns false before the cell can give the lock to another. */
  public boolean isHeld() {
    return !givenUp && session.lease().state() == State.SAFE;
  }

  /** Throws JEOPARDY, EXPIRED, CLOSED or RELEASED unless the lock is surely held. Only JEOPARDY can pass. */
  public void check() {
    if (givenUp) {
      throw new BastionException(Kind.RELEASED, "the lock of " + sequencer.path() + " has been released");
    }
    var state = session.lease().state();
    if (state != State.SAFE) {
      throw Session.errorOf(state);
    }
  }

  /** Returns a hold that ends at the first doubt from now on, and stays ended. */
  public Hold hold() {
    return new Hold(this);
  }

  /** Lets the next holder in, with no lock-delay. If the call times out or is interrupted, the release still goes on. */
  public void release() throws InterruptedException {
    Threads.await(startRelease(), Clock.after(session.timeout));
  }

  /** Stops acting as the holder, which must come before the cell is told (L4). */
  void giveUp() {
    givenUp = true;
  }

  synchronized Future<?> startRelease() {
    giveUp();
    if (releasing == null) {
      releasing = session.release(claim);
    }
    return releasing;
  }

  /** Releases the lock, and throws nothing. */
  @Override
  public void close() {
    Threads.closing(this::release);
  }
}
