package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Lease.State;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Renews a client's session, and opens another when it has expired. */
final class Keeper {
  /** After an outage a whole fleet has lost its sessions, so each waits a random part of this, which doubles while they fail. */
  private static final long FIRST_PAUSE = Duration.ofSeconds(1).toNanos();

  private static final long MAX_PAUSE = 32 * FIRST_PAUSE;
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  private final Servers servers;
  private final Json terms;
  private final Duration timeout;
  private final List<Future<?>> threads = new ArrayList<>();

  private volatile Session session;
  private volatile boolean closed;
  private BastionException refusal; // of the last attempt to open one

  Keeper(Servers servers, Json terms, Duration timeout) {
    this.servers = servers;
    this.terms = terms;
    this.timeout = timeout;
  }

  void start(boolean hasCredentials) throws InterruptedException {
    long deadline = Clock.after(timeout);
    if (servers.count() > 1) {
      new Census(servers, Census.TURN, deadline).chooseCell();
    }
    session = open(deadline);
    threads.add(Threads.start(this::keep));
    if (hasCredentials) {
      threads.add(Threads.start(this::reloadCredentials)); // apart, since a disk may hang
    }
  }

  private Session open(long deadline) throws InterruptedException {
    var opened = new Call(servers, "Open", terms).renewing(Clock.NEVER).run(deadline, this::checkOpen);
    servers.keepTo(opened.cellId());
    return new Session(servers, opened, timeout);
  }

  private Void keep() throws InterruptedException {
    for (long pause = FIRST_PAUSE; ; pause = Math.min(2 * pause, MAX_PAUSE)) {
      long began = Clock.SYSTEM.steady();
      session.keepAlive();
      if (closed) {
        return null;
      }
      pause = Clock.SYSTEM.steady() - began > MAX_PAUSE ? FIRST_PAUSE : pause;
      Threads.log(Level.WARNING, "session " + session.id() + " has expired; opening another");
      TimeUnit.NANOSECONDS.sleep(ThreadLocalRandom.current().nextLong(pause));
      try {
        publish(open(Clock.NEVER), null);
      } catch (BastionException e) {
        publish(session, e);
      }
    }
  }

  private synchronized void publish(Session next, BastionException error) {
    session = next;
    refusal = error;
    if (closed) {
      next.end(State.CLOSED); // it holds nothing, and will expire
    }
    notifyAll();
  }

  private Void reloadCredentials() throws InterruptedException {
    while (!closed) {
      Thread.sleep(RELOAD_INTERVAL.toMillis());
      servers.http.reload();
    }
    return null;
  }

  /** Returns a session that has not ended. */
  synchronized Session await(long deadline) throws InterruptedException {
    while (session.lease().state().isFinal()) {
      checkOpen();
      if (refusal != null) {
        throw refusal.rethrown();
      }
      long left = deadline - Clock.SYSTEM.steady();
      if (left <= 0) {
        throw new BastionException(Kind.UNAVAILABLE, "the session has expired, and the cell has yet to give another");
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    return session;
  }

  Session latest() {
    return session;
  }

  void checkOpen() {
    if (closed) {
      throw Session.errorOf(State.CLOSED);
    }
  }

  void close(long deadline) throws InterruptedException {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    threads.forEach(thread -> thread.cancel(true));
    session.close(deadline);
  }
}
