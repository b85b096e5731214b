package io.github.tallowmere.bastion;

import java.util.concurrent.Future;

/** One candidate's time as leader. It lasts through failovers, and ends with its session. */
public final class Term implements AutoCloseable {
  final Lock lock;
  private final EphemeralFile address;

  Term(Lock lock, EphemeralFile address) {
    this.lock = lock;
    this.address = address;
  }

  /** Returns the proof of this term. Send it with every command. */
  public Sequencer sequencer() {
    return lock.sequencer();
  }

  /** Returns whether no other can be leader at this moment. */
  public boolean isLeading() {
    return lock.isHeld();
  }

  /** Returns a hold that ends as soon as leadership is in doubt. */
  public Hold hold() {
    return lock.hold();
  }

  /** Tells observers where the leader is. Once the term is over it has no effect, however long it was on its way. */
  public void publish(String where) throws InterruptedException {
    Threads.await(startPublishing(where), Clock.after(lock.session().timeout));
  }

  Future<?> startPublishing(String where) {
    return address.write(where, sequencer());
  }

  /** Lets the next candidate lead. If the call times out or is interrupted, the resignation still goes on. */
  public void resign() throws InterruptedException {
    lock.giveUp();
    Threads.await(address.delete(() -> Threads.await(lock.startRelease(), Clock.NEVER)), Clock.after(lock.session().timeout));
  }

  /** Resigns, and throws nothing. */
  @Override
  public void close() {
    Threads.closing(this::resign);
  }
}
