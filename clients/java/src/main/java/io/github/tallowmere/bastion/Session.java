package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Lease.State;
import io.github.tallowmere.bastion.LeaseTimer.Moment;
import io.github.tallowmere.bastion.Tickets.Ticket;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * What holds locks and ephemeral files. It lasts through failovers, and its {@link Client} renews it.
 * Once it has expired all that it held is lost, and {@link Client#session} gives the next.
 */
public final class Session {
  private static final int MAX_RELEASES = 32; // under way at once
  private static final long NAME_LIFETIME = 30 * Timing.SECOND;

  private final Servers servers;
  private final long secret;
  private final long id;
  private final LeaseTimer timer; // guards itself, and is notified of each change
  private final Tickets tickets = new Tickets();
  private final Workers releases = new Workers(MAX_RELEASES);
  private volatile boolean isEndConfirmed; // by the cell
  final Duration timeout;

  Session(Servers servers, Outcome opened, Duration timeout) {
    this.servers = servers;
    this.secret = opened.reply().unsigned("secret");
    this.id = opened.reply().unsigned("id");
    this.timer = new LeaseTimer(opened.sent(), opened.reply().object("lease"));
    this.timeout = timeout;
    servers.signs.noteLease(this, lease().granted());
  }

  /** Returns the number by which the cell's commands name this session. */
  public long id() {
    return id;
  }

  /**
   * Returns where the session stands. It reads the clock, so it is right at the first call after a pause.
   * If a jump of the wall clock has used up the lease, it first waits for the cell's word, for a second at most.
   */
  public Lease lease() {
    synchronized (timer) {
      var now = Moment.read();
      for (long doubt = timer.doubtLeft(now); doubt > 0; doubt = timer.doubtLeft(now)) {
        long limit = doubt;
        Threads.closing(() -> TimeUnit.NANOSECONDS.timedWait(timer, limit));
        now = Moment.read();
      }
      return timer.at(now);
    }
  }

  // Unlike lease, these never wait, so a renewal may ask them.

  boolean hasEnded() {
    synchronized (timer) {
      return timer.hasEnded(Moment.read());
    }
  }

  boolean isInJeopardy() {
    synchronized (timer) {
      return timer.isInJeopardy(Moment.read());
    }
  }

  void noteSignOfLife() {
    synchronized (timer) {
      timer.noteSignOfLife(Moment.read());
    }
  }

  /** Waits until the session has been renewed or has changed its state since an earlier {@link #lease}, or has ended. */
  public Lease awaitChange(Lease seen) throws InterruptedException {
    synchronized (timer) {
      var lease = lease();
      while (lease.serial() == seen.serial() && !lease.state().isFinal()) {
        TimeUnit.NANOSECONDS.timedWait(timer, lease.state() == State.SAFE ? Math.min(lease.left().toNanos(), Clock.TICK) : Clock.TICK);
        lease = lease();
      }
      return lease;
    }
  }

  /** Makes all of the steps, in order, or none. Unlike {@link Client#commit} it can make ephemeral files. */
  public Committed commit(Op... ops) throws InterruptedException {
    return commit(timeout, ops);
  }

  /** Commits with a timeout other than the client's. */
  public Committed commit(Duration limit, Op... ops) throws InterruptedException {
    return commit(Clock.after(limit), Tickets.ORDINARY_LANES, List.of(ops));
  }

  Committed commit(long deadline, int lanes, List<Op> ops) throws InterruptedException {
    var request = new Json().with("ops", ops.stream().map(Op::message).toList()).with("checksums", ops.stream().map(Op::checksum).toList());
    var ticket = tickets.take(lanes, deadline, this::checkOpen);
    var done = change("Commit", request, ticket, false, deadline);
    return new Committed(done.unsigned("revision"), done.list("paths", String.class), done.list("sums", String.class).stream().map(Long::valueOf).toList());
  }

  /**
   * Takes the lock of a node. Those that wait are served in order. If the call fails or is interrupted, its
   * claim is withdrawn. A lock belongs to no thread, and is not reentrant.
   */
  public Lock lock(String path, LockOptions options) throws InterruptedException {
    var request = new Json().with("path", path).with("shared", options.shared).with("create", options.create).with("wait", options.queues);
    request.with("lockDelay", options.lockDelay);
    boolean isBounded = options.queues || options.timeout.compareTo(timeout) < 0;
    long deadline = Clock.after(isBounded ? options.timeout : timeout);
    var ticket = tickets.take(Tickets.ORDINARY_LANES, deadline, this::checkOpen);
    try {
      var grant = change("Acquire", request, ticket, options.queues, deadline);
      return new Lock(this, ticket.number(), Sequencer.parse(grant.text("sequencer")));
    } catch (BastionException e) {
      if (e.outcomeUnknown()) {
        release(ticket.number());
      }
      boolean isLate = e.kind() == Kind.UNKNOWN_OUTCOME && Clock.SYSTEM.steady() >= deadline;
      throw isLate ? new BastionException(Kind.UNAVAILABLE, "the lock of " + path + " was not granted in time", e, true) : e;
    } catch (InterruptedException | RuntimeException | Error e) {
      release(ticket.number());
      throw e;
    }
  }

  /** Ends a claim, whether it is held, waiting or on its way. That goes on until it is done or the session ends. */
  Future<?> release(long claim) {
    return releases.start(() -> {
      Threads.persist("release", () -> releaseNow(claim));
      return null;
    });
  }

  private void releaseNow(long claim) throws InterruptedException {
    for (boolean inDoubt = false; ; ) {
      try {
        var ticket = tickets.take(Tickets.ALL_LANES, Clock.NEVER, this::checkOpen);
        change("Release", new Json().with("claim", claim), ticket, false, Clock.NEVER);
        return;
      } catch (BastionException e) {
        inDoubt |= e.outcomeUnknown();
        if (hasEnded()) {
          throw inDoubt ? e.inDoubt() : e;
        }
        awaitChange(lease()); // or the session would keep a lock that nobody knows of
      }
    }
  }

  private Json change(String method, Json request, Ticket ticket, boolean waits, long deadline) throws InterruptedException {
    request.with("ticket", new Json().with("session", secret).with("number", ticket.number()).with("lane", ticket.lane()));
    try {
      return new Call(servers, method, request).changing().waiting(waits).run(deadline, this::checkOpen).reply();
    } catch (BastionException e) {
      endIfExpired(e);
      throw e;
    } finally {
      tickets.giveBack(ticket);
    }
  }

  /** Waits out a jeopardy, or throws if the session ends. */
  void awaitSafe() throws InterruptedException {
    for (var lease = lease(); lease.state() != State.SAFE; lease = awaitChange(lease)) {
      checkOpen();
    }
  }

  void checkOpen() {
    if (hasEnded()) {
      throw errorOf(lease().state());
    }
  }

  static BastionException errorOf(State state) {
    return switch (state) {
      case JEOPARDY -> new BastionException(Kind.JEOPARDY, "the session's lease ran out before the cell renewed it");
      case EXPIRED -> new BastionException(Kind.EXPIRED, "the session has expired");
      case CLOSED -> new BastionException(Kind.CLOSED, "the client has been closed");
      case SAFE -> throw new AssertionError("a safe session has no error");
    };
  }

  /** Renews the session until it ends. */
  void keepAlive() throws InterruptedException {
    while (!hasEnded()) {
      long patience;
      synchronized (timer) {
        long early = timer.renewAt() - Clock.SYSTEM.now();
        if (early > 0) {
          TimeUnit.NANOSECONDS.timedWait(timer, Math.min(early, Clock.TICK));
          continue;
        }
        patience = timer.interval() / 3;
      }
      try {
        renew(new Call(servers, "KeepAlive", new Json().with("session", secret)).renewing(patience).run(Clock.NEVER, this::checkOpen));
      } catch (BastionException e) {
        isEndConfirmed |= e.kind() == Kind.EXPIRED && !hasEnded(); // or else the error may be our own
        endIfExpired(e);
        TimeUnit.NANOSECONDS.sleep(hasEnded() ? 0 : patience);
      }
      servers.refreshNames(NAME_LIFETIME);
    }
  }

  private void renew(Outcome renewal) {
    boolean wasInJeopardy;
    synchronized (timer) {
      wasInJeopardy = isInJeopardy();
      timer.renew(Moment.read(), renewal.sent(), renewal.reply());
      timer.notifyAll();
    }
    servers.signs.noteLease(this, renewal.reply().duration("granted"));
    if (wasInJeopardy) {
      Threads.log(Level.WARNING, "session " + id + " was in jeopardy, and has been renewed");
    }
  }

  private void endIfExpired(BastionException e) {
    if (e.kind() == Kind.EXPIRED) {
      end(State.EXPIRED);
    }
  }

  void end(State last) {
    synchronized (timer) {
      timer.become(last);
      timer.notifyAll();
    }
  }

  boolean isEndConfirmed() {
    return isEndConfirmed;
  }

  /** Closes a session that has ended here, and that the cell may still have. */
  void tellCellOfEnd(long deadline) throws InterruptedException {
    new Call(servers, "Close", new Json().with("session", secret)).closing().run(deadline, () -> {});
    isEndConfirmed = true;
  }
}
