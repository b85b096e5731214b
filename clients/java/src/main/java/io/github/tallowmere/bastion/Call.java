package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Servers.Outcome;
import io.github.tallowmere.bastion.Servers.Verdict;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * One call, which is sent to one server after another until the cell answers it. Every call can be
 * repeated, since each change has a ticket (P8). It is for one thread, and one run.
 *
 * <p>Nobody can tell a server that hangs from a cell that is slow. So an attempt that is late is not
 * given up: another is made beside it, and the first answer wins. A call that is meant to wait is never
 * late. It moves when some other call, a renewal at the latest, has been answered elsewhere.
 */
final class Call {
  private static final long PATIENCE = Duration.ofSeconds(1).toNanos();
  private static final long MAX_PATIENCE = 2 * PATIENCE;
  private static final long MIN_BACKOFF = Duration.ofMillis(20).toNanos();
  private static final long MAX_BACKOFF = Duration.ofMillis(500).toNanos();
  private static final int MIN_ATTEMPTS_AT_ONCE = 8; // so that on a slow link the first has seconds, however short the patience

  private record Attempt(int server, Future<?> running) {}

  private final Servers servers;
  private final String method;
  private final byte[] body;
  private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
  private final Deque<Attempt> attempts = new ArrayDeque<>(); // oldest first
  private final BitSet refused = new BitSet();

  private long patience = PATIENCE;
  private boolean waits;
  private boolean changes;
  private boolean renews;
  private long backoff = MIN_BACKOFF;
  private int next; // server
  private long nextAt;
  private int sent;
  private int failed;
  private int followed; // the preferred server, when we last looked
  private Object trust;
  private BastionException lastError;

  Call(Servers servers, String method, Json request) {
    this.servers = servers;
    this.method = method;
    this.body = request.toString().getBytes(UTF_8);
  }

  /** Says that silence is no sign of trouble. */
  Call waiting(boolean waits) {
    this.waits = waits;
    return this;
  }

  /** Says that it has an effect, which is in doubt unless the cell answers. */
  Call changing() {
    changes = true;
    return this;
  }

  /** Says that it opens or renews a session, and so is also the way back to an agent. */
  Call renewing(long patience) {
    this.patience = Math.min(patience, PATIENCE);
    renews = true;
    return this;
  }

  /** Returns the cell's answer, or throws its error. From time to time it runs check, which may throw. */
  Outcome run(long deadline, Runnable check) throws InterruptedException {
    followed = servers.preferred;
    trust = servers.http.trust();
    next = renews && servers.hasAgent ? 0 : followed;
    Outcome answer = null;
    try {
      while (answer == null) {
        check.run();
        answer = step(deadline);
      }
    } catch (BastionException e) {
      throw changes && sent > 0 ? e.inDoubt() : e;
    } finally {
      cancelAttempts();
    }
    if (answer.error() != null) {
      throw answer.error().rethrown();
    }
    if (sent > 1 || renews) {
      servers.preferred = answer.server();
    }
    return answer;
  }

  private Outcome step(long deadline) throws InterruptedException {
    long now = Clock.SYSTEM.steady();
    if (now >= deadline) {
      String why = lastError == null ? "" : " (last attempt: " + lastError.getMessage() + ")";
      throw new BastionException(Kind.UNAVAILABLE, "no answer to " + method + " in time" + why);
    }
    if (trust != servers.http.trust() || waits && followed != servers.preferred) {
      startAgain();
    }
    if (now >= nextAt) {
      send(now);
    }
    var outcome = outcomes.poll(Math.min(Math.min(nextAt, deadline) - now, Clock.TICK), TimeUnit.NANOSECONDS);
    if (outcome == null || isAnswer(outcome)) {
      return outcome;
    }
    noteFailure(outcome);
    return null;
  }

  private void startAgain() {
    cancelAttempts();
    followed = servers.preferred;
    trust = servers.http.trust();
    next = followed;
    nextAt = 0;
  }

  private void send(long now) {
    attempts.removeIf(attempt -> attempt.running().isDone());
    if (attempts.size() >= Math.max(servers.count(), MIN_ATTEMPTS_AT_ONCE)) {
      attempts.remove().running().cancel(true);
    }
    int server = nextServer();
    attempts.add(new Attempt(server, Threads.start(() -> outcomes.add(servers.attempt(server, method, body)))));
    sent++;
    // To ask a server that has the call already helps only if that attempt is stuck, so it is done less hastily.
    boolean willRepeat = sent >= servers.count();
    patience = willRepeat ? Math.max(patience, PATIENCE) : patience;
    nextAt = waits ? Clock.NEVER : now + patience;
    if (willRepeat) {
      patience = Math.min(patience + patience / 4, MAX_PATIENCE);
    }
  }

  /** Passes over the servers that have the call already, unless all have. */
  private int nextServer() {
    var busy = new BitSet();
    attempts.forEach(attempt -> busy.set(attempt.server()));
    for (int i = 0; i < servers.count() && busy.get(next); i++) {
      next = (next + 1) % servers.count();
    }
    int server = next;
    next = (next + 1) % servers.count();
    return server;
  }

  /** A proxy refuses an administrator, so PERMISSION is the cell's word only from a server that has served us. */
  private boolean isAnswer(Outcome outcome) {
    boolean isDenied = outcome.error() != null && outcome.error().kind() == Kind.PERMISSION;
    return outcome.verdict() == Verdict.ANSWERED && !(isDenied && (renews || outcome.server() != servers.preferred));
  }

  private void noteFailure(Outcome outcome) {
    lastError = outcome.error();
    refused.set(outcome.server(), outcome.verdict() != Verdict.FAILED);
    if (refused.cardinality() == servers.count()) {
      throw lastError.rethrown();
    }
    long pause = 0;
    if (++failed >= servers.count()) { // all have had their turn, and in an outage a fleet must not spin
      pause = ThreadLocalRandom.current().nextLong(backoff) / servers.count() + backoff / servers.count();
      backoff = Math.min(backoff + backoff / 2, MAX_BACKOFF);
    }
    nextAt = Math.min(nextAt, Clock.SYSTEM.steady() + pause);
  }

  private void cancelAttempts() {
    attempts.forEach(attempt -> attempt.running().cancel(true));
    attempts.clear();
  }
}
