package io.github.tallowmere.bastion;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** How to ask for a lock. Begin with {@link #EXCLUSIVE} or {@link #SHARED}. Each method returns new options. */
public final class LockOptions {
  /** Nobody else holds the lock meanwhile. The call waits for as long as it takes. */
  public static final LockOptions EXCLUSIVE = new LockOptions(false, false, true, Duration.ZERO, ChronoUnit.FOREVER.getDuration());

  /** Other shared holders may hold the lock meanwhile. The call waits for as long as it takes. */
  public static final LockOptions SHARED = new LockOptions(true, false, true, Duration.ZERO, EXCLUSIVE.timeout);

  final boolean shared;
  final boolean create;
  final boolean queues;
  final Duration lockDelay;
  final Duration timeout;

  private LockOptions(boolean shared, boolean create, boolean queues, Duration lockDelay, Duration timeout) {
    this.shared = shared;
    this.create = create;
    this.queues = queues;
    this.lockDelay = lockDelay;
    this.timeout = timeout;
  }

  /** Makes an empty file, and its parents, if there is no node to lock. */
  public LockOptions create() {
    return new LockOptions(shared, true, queues, lockDelay, timeout);
  }

  /** Fails with BUSY if the lock is held, and does not join its queue. */
  public LockOptions noWait() {
    return new LockOptions(shared, create, false, lockDelay, timeout);
  }

  /** Keeps others out for this long if the session ends without releasing the lock. */
  public LockOptions lockDelay(Duration delay) {
    return new LockOptions(shared, create, queues, Client.notNegative(delay), timeout);
  }

  /** Gives up after this long, with UNAVAILABLE, and withdraws the claim. */
  public LockOptions timeout(Duration limit) {
    return new LockOptions(shared, create, queues, lockDelay, Client.notNegative(limit));
  }
}
