package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * Chooses one leader among programs in any language, and tells others where it is.
 *
 * <p>An election is a directory. The leader holds its exclusive lock, and writes its address to the ephemeral file
 * {@code leader} there, under its sequencer. It deletes that before it releases the lock.
 */
public final class Election {
  private static final String LEADER_FILE = "leader";
  private static final Duration QUOTA_PATIENCE = Duration.ofSeconds(30);

  private final Client client;
  private final String dir;
  private final LockOptions options;

  /** Names the election at a directory, which a candidate makes if need be. */
  public Election(Client client, String dir) {
    this(client, dir, Duration.ZERO);
  }

  /** Names an election in which nobody succeeds this program for so long, if it vanishes as leader. */
  public Election(Client client, String dir, Duration lockDelay) {
    this.client = client;
    this.dir = dir;
    this.options = LockOptions.EXCLUSIVE.lockDelay(lockDelay);
  }

  /**
   * What observers know of a term.
   *
   * @param address that the leader published
   * @param since rises from each term to the next, and so tells apart two at one address
   */
  public record Leader(String address, long since) {}

  /** A leader's work. */
  @FunctionalInterface
  public interface Work {
    /** Leads until the hold ends or the thread is interrupted. It must then stop all that it started, and return or throw. */
    void run(Hold hold) throws Exception;
  }

  /** Returns a leader that held the lock at some moment during the call, if one has published its address. */
  public Optional<Leader> leader() throws InterruptedException {
    try {
      return leaderIn(client.read(EphemeralFile.pathOf(dir, LEADER_FILE)));
    } catch (BastionException e) {
      if (e.kind() != Kind.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns a watch of the leader. It may skip a short term, but never the latest. */
  public Watch<Optional<Leader>> watch() {
    return client.watch(EphemeralFile.pathOf(dir, LEADER_FILE)).map(file -> file.flatMap(Election::leaderIn));
  }

  private static Optional<Leader> leaderIn(Node file) {
    boolean isTiedToLock = file.stat().ephemeral();
    return isTiedToLock ? Optional.of(new Leader(file.text(), file.stat().instance())) : Optional.empty();
  }

  /**
   * Runs work whenever this program leads, after publishing its address unless that is empty.
   *
   * <p>The work has a thread of its own, which is interrupted as soon as leadership is in doubt. This always waits for it to
   * stop, so two runs never overlap. If the session survives its jeopardy the work runs again, under the same sequencer. If
   * it expires, this campaigns in the next, and the work gets a higher one.
   *
   * <p>It resigns and returns when the work returns while it still leads. To stop sooner, interrupt the calling thread.
   *
   * @throws ExecutionException if the work throws while it still leads
   */
  public void lead(String address, Work work) throws InterruptedException, ExecutionException {
    while (true) {
      var session = client.awaitSession();
      try (var term = campaign(session)) {
        if (!address.isEmpty()) {
          despiteQuota(() -> Threads.await(term.startPublishing(address), Clock.NEVER));
        }
        do {
          session.awaitSafe();
        } while (!runOnce(work, term.lock.hold()));
        return;
      } catch (BastionException e) {
        // The cell may have told of the session's end in other words, before a renewal has.
        boolean mayHaveExpired = e.kind() == Kind.EXPIRED || e.kind() == Kind.STALE || e.kind() == Kind.UNKNOWN_OUTCOME;
        if (!mayHaveExpired) {
          throw e;
        }
        session.awaitChange(session.lease());
      }
    }
  }

  /** Returns whether the work ended of its own accord. */
  private static boolean runOnce(Work work, Hold hold) throws InterruptedException, ExecutionException {
    var run = new FutureTask<Void>(() -> {
      if (hold.isValid()) {
        work.run(hold);
      }
      return null;
    });
    var thread = new Thread(run, "bastion-leader");
    thread.start();
    boolean undisturbed;
    try {
      while (thread.isAlive() && hold.isValid()) {
        TimeUnit.NANOSECONDS.timedJoin(thread, hold.nextLook());
      }
      undisturbed = hold.isValid();
    } finally {
      hold.end();
      stop(thread);
    }
    if (undisturbed) {
      run.get();
    }
    return undisturbed;
  }

  private static void stop(Thread thread) {
    thread.interrupt();
    while (thread.isAlive()) {
      Threads.closing(thread::join);
    }
  }

  /** Waits to be leader, in the client's present session. Candidates win in the order in which they came. Most programs should call {@link #lead}. */
  public Term campaign() throws InterruptedException {
    return campaign(client.session());
  }

  private Term campaign(Session session) throws InterruptedException {
    while (true) {
      despiteQuota(() -> makeDir(session));
      try {
        var won = new Lock[1];
        despiteQuota(() -> won[0] = session.lock(dir, options));
        return new Term(won[0], new EphemeralFile(session, dir, LEADER_FILE));
      } catch (BastionException e) {
        if (e.kind() != Kind.NOT_FOUND) { // or else somebody has deleted the directory in between
          throw e;
        }
      }
    }
  }

  private void makeDir(Session session) throws InterruptedException {
    try {
      session.commit(Clock.NEVER, Tickets.ORDINARY_LANES, List.of(Op.mkdir(dir).parents()));
    } catch (BastionException e) {
      throw e.kind() == Kind.EXISTS ? new BastionException(Kind.NOT_DIR, dir + " is a file, and an election needs a directory") : e;
    }
  }

  private static void despiteQuota(Threads.Wait change) throws InterruptedException {
    for (long until = Clock.after(QUOTA_PATIENCE); ; TimeUnit.NANOSECONDS.sleep(Clock.TICK)) {
      try {
        change.run();
        return;
      } catch (BastionException e) {
        if (e.kind() != Kind.LIMIT || Clock.SYSTEM.steady() >= until) {
          throw e;
        }
      }
    }
  }
}
