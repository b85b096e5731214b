package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.Lease.State;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** An unbroken stretch of holding a lock. It ends at the first doubt, even one that has passed before anybody looks. */
public final class Hold {
  private final Lock lock;
  private final Lease began;
  private volatile boolean ended;

  Hold(Lock lock) {
    this.lock = lock;
    this.began = lock.session().lease();
  }

  /** Returns the proof of the grant. */
  public Sequencer sequencer() {
    return lock.sequencer();
  }

  /** Returns the session that holds the lock. */
  public Session session() {
    return lock.session();
  }

  /** Returns whether the lock has surely been held ever since this began. It reads the clock. */
  public boolean isValid() {
    return !ended && began.state() == State.SAFE && lock.isHeld() && session().lease().lapses() == began.lapses();
  }

  /** Sleeps for so long, or until the hold ends, and returns whether it is still valid. */
  public boolean sleep(Duration time) throws InterruptedException {
    long until = Clock.after(time);
    for (long left = until - Clock.SYSTEM.steady(); left > 0 && isValid(); left = until - Clock.SYSTEM.steady()) {
      TimeUnit.NANOSECONDS.sleep(Math.min(left, nextLook()));
    }
    return isValid();
  }

  /** Returns for how many nanoseconds one who waits for its end need not look. */
  long nextLook() {
    return Math.min(session().lease().left().toNanos(), Clock.TICK);
  }

  void end() {
    ended = true;
  }
}
