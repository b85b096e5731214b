package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Lease.State;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/** Renews a client's session, and opens another when it has expired. It starts all of the client's lasting threads, and ends them. */
final class Keeper {
  /** After an outage a whole fleet has lost its sessions, so each waits a random part of this, which doubles while they fail. */
  private static final long FIRST_PAUSE = Timing.SECOND;

  private static final long MAX_PAUSE = 32 * FIRST_PAUSE;
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  /** The cell cannot have kept a session while so many later ones came and went. */
  private static final int MAX_GIVEN_UP = 4;

  private final Servers servers;
  private final Json terms;
  private final Duration timeout;
  private final List<Thread> threads = new ArrayList<>();
  private final Deque<Session> givenUp = new ArrayDeque<>(); // earlier sessions, which the cell may still have
  private final ReentrantLock closing = new ReentrantLock();

  private volatile Session session;
  private volatile boolean closed;
  private volatile BastionException refusal; // of the last attempt to open one

  Keeper(Servers servers, Json terms, Duration timeout) {
    this.servers = servers;
    this.terms = terms;
    this.timeout = timeout;
  }

  /** If it fails it leaves nothing running. */
  void start() throws InterruptedException {
    long deadline = Clock.after(timeout);
    servers.network.start();
    try {
      if (servers.given().size() > 1 || !servers.given().get(0).isLiteral()) {
        new Census(servers, Census.TURN, deadline).chooseCell();
      }
      session = open(deadline);
      servers.renewer.isCleared = true;
      servers.lookout.onReplaced(this::leaveCell);
      threads.add(Threads.startOwn("keeper", this::keep));
      threads.add(Threads.startOwn("lookout", servers.lookout::run));
      if (servers.trust.context() != null) {
        threads.add(Threads.startOwn("credentials", this::reloadCredentials)); // apart, since a disk may hang
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      Threads.closing(() -> close(Clock.SYSTEM.steady() + Timing.PATIENCE));
      throw e;
    }
  }

  private Session open(long deadline) throws InterruptedException {
    var opened = new Call(servers, "Open", terms).opening(this::closeStray).run(deadline, this::checkOpen);
    servers.keepTo(opened.cellId());
    return new Session(servers, opened, timeout);
  }

  private void closeStray(Outcome opened) {
    if (opened.reply() != null) {
      var close = new Call(servers, "Close", new Json().with("session", opened.reply().unsigned("secret"))).closing();
      Threads.closing(() -> close.run(Clock.SYSTEM.steady() + Timing.DEAD_AFTER, this::checkOpen));
    }
  }

  private void keep() throws InterruptedException {
    for (long pause = FIRST_PAUSE; ; pause = Math.min(2 * pause, MAX_PAUSE)) {
      long began = Clock.SYSTEM.steady();
      session.keepAlive();
      if (closed || servers.lookout.isReplaced()) {
        return;
      }
      pause = Clock.SYSTEM.steady() - began > MAX_PAUSE ? FIRST_PAUSE : pause;
      if (refusal == null) {
        Threads.log(Level.WARNING, "session " + session.id() + " has expired; opening another");
      }
      TimeUnit.NANOSECONDS.sleep(ThreadLocalRandom.current().nextLong(pause));
      try {
        publish(openNext(), null);
      } catch (BastionException e) {
        Threads.log(Level.WARNING, "the cell has refused a new session: " + e);
        publish(session, e);
      }
    }
  }

  private Session openNext() throws InterruptedException {
    while (true) {
      servers.lookout.callRoll(this::checkOpen);
      try {
        return open(Clock.SYSTEM.steady() + MAX_PAUSE);
      } catch (BastionException e) {
        if (e.kind() != Kind.UNAVAILABLE) {
          throw e;
        }
      }
    }
  }

  private synchronized void publish(Session next, BastionException error) {
    if (next != session) {
      givenUp.addFirst(session);
    }
    if (givenUp.size() > MAX_GIVEN_UP) {
      givenUp.removeLast();
    }
    session = next;
    refusal = error;
    if (closed || servers.lookout.isReplaced()) {
      next.end(closed ? State.CLOSED : State.EXPIRED); // it holds nothing, and will expire
    }
    notifyAll();
  }

  private synchronized void leaveCell() {
    session.end(State.EXPIRED);
    notifyAll();
  }

  private void reloadCredentials() throws InterruptedException {
    while (!closed) {
      Thread.sleep(RELOAD_INTERVAL.toMillis());
      servers.trust.reload();
    }
  }

  /** Returns a session that has not ended. */
  synchronized Session await(long deadline) throws InterruptedException {
    while (session.hasEnded()) {
      checkOpen();
      servers.lookout.checkNotReplaced();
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

  boolean isClosed() {
    return closed;
  }

  void checkOpen() {
    if (closed) {
      throw Session.errorOf(State.CLOSED);
    }
  }

  /** Returns once the cell has confirmed the end of every session that it may have. Whatever comes of that, nothing is left running. */
  void close(long deadline) throws InterruptedException {
    var sessions = new ArrayList<Session>();
    synchronized (this) {
      closed = true;
      notifyAll();
      if (session != null) {
        session.end(State.CLOSED); // it stops acting as a holder before the cell is told (L4)
        sessions.add(session);
      }
      sessions.addAll(givenUp);
    }
    threads.forEach(Thread::interrupt);
    if (!closing.tryLock() && !closing.tryLock(deadline - Clock.SYSTEM.steady(), TimeUnit.NANOSECONDS)) {
      throw new BastionException(Kind.UNAVAILABLE, "the cell has yet to confirm the end of the session");
    }
    try {
      for (var each : sessions) {
        if (!each.isEndConfirmed() && !servers.lookout.isReplaced()) {
          servers.network.start(); // again, if an earlier try has failed
          each.tellCellOfEnd(deadline);
        }
      }
    } finally {
      servers.network.stop();
      closing.unlock();
    }
  }
}
