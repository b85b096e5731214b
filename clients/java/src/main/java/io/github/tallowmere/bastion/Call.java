package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Connection.Lane;
import io.github.tallowmere.bastion.Outcome.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One call, which is sent to one server after another until the cell answers it. Every call can be repeated, since each change
 * has a ticket (P8). It runs once, on its caller's thread.
 *
 * <p>It makes another attempt when each that it has made has failed, or is on a silent connection. A server may also be alive
 * and of no use, which looks like a slow cell. So an attempt that is late gets another beside it, as the client's {@link Budget}
 * allows, and the first answer wins.
 */
final class Call {
  private enum Style {
    SHORT(Lane.CALLS, 2),
    /** It is meant to wait. It keeps to the server that renews the session, since that is known to be of use. */
    WAITING(Lane.CALLS, 2),
    RENEWAL(Lane.RENEWALS, 8),
    /** Each attempt may open a session, so it is repeated only at a server that has just said that it has a master. */
    OPENING(Lane.RENEWALS, 8),
    GREETING(Lane.RENEWALS, 32),
    CLOSING(Lane.RENEWALS, 8);

    final Lane lane;
    final int maxAttempts; // at once

    Style(Lane lane, int maxAttempts) {
      this.lane = lane;
      this.maxAttempts = maxAttempts;
    }
  }

  /** The last failure of this call at a server. */
  private record Setback(Verdict verdict, boolean wasTransmitted, long at, long until) {}

  private static final long MAX_BACKOFF = Timing.SECOND / 2;
  private static final long MAX_PATIENCE = 8 * Timing.PATIENCE;

  /** How long a call waits where no ping or renewal shows that it would hear of its answer. */
  private static final long UNWATCHED_WAIT = 4 * Timing.PATIENCE;

  /** A load balancer may answer pings for a server that is dead, so even a watched call is made afresh now and then. */
  private static final long WATCHED_WAIT = 60 * Timing.SECOND;

  private final Servers servers;
  private final String method;
  private final byte[] body;
  private final BlockingQueue<Exchange> ended = new LinkedBlockingQueue<>();
  private final List<Exchange> attempts = new ArrayList<>(); // oldest first
  private final Map<Server, Setback> setbacks = new HashMap<>();

  private Style style = Style.SHORT;
  private boolean changes;
  private Consumer<Outcome> onStray; // for an Open
  private long patience = Timing.PATIENCE;
  private long backoff = Timing.FIRST_PAUSE;
  private long lateAt = Clock.NEVER;
  private long pausedUntil;
  private Server last; // that was tried
  private Server followed; // the renewer, when we last looked
  private int doubts; // attempts that have ended, and may have had an effect
  private boolean isOver;
  private BastionException lastError;

  Call(Servers servers, String method, Json request) {
    this.servers = servers;
    this.method = method;
    this.body = request == null ? null : request.toString().getBytes(UTF_8);
  }

  /** Returns a call that any server of the cell answers, even with no master. */
  static Call greeting(Servers servers) {
    var call = new Call(servers, "a greeting", null);
    call.style = Style.GREETING;
    call.patience = Timing.PATIENCE / 4;
    return call;
  }

  /** Says whether it is meant to wait. */
  Call waiting(boolean waits) {
    style = waits ? Style.WAITING : Style.SHORT;
    return this;
  }

  /** Says that it has an effect, which is in doubt unless the cell answers. */
  Call changing() {
    changes = true;
    return this;
  }

  /** Says that it renews a session, and so is also the way back to an agent. */
  Call renewing(long patience) {
    this.patience = Math.min(patience, Timing.PATIENCE);
    style = Style.RENEWAL;
    return this;
  }

  /** Says that it opens a session. If its attempts open more than one, it gives the others to onStray, on another thread. */
  Call opening(Consumer<Outcome> onStray) {
    this.onStray = onStray;
    patience = Timing.MAX_PATIENCE;
    style = Style.OPENING;
    return this;
  }

  /** Says that it ends a session, and so must not wait behind the session's other calls. */
  Call closing() {
    style = Style.CLOSING;
    return this;
  }

  /** Returns the cell's answer, or throws its error. From time to time it runs check, which may throw. */
  Outcome run(long deadline, Runnable check) throws InterruptedException {
    followed = servers.renewer;
    Outcome answer = null;
    try {
      while (answer == null) {
        check.run();
        servers.lookout.checkNotReplaced();
        answer = step(deadline);
      }
      servers.lookout.checkNotReplaced();
    } catch (BastionException e) {
      finish();
      throw changes && (doubts > 0 || answer != null) ? e.inDoubt() : e;
    } finally {
      finish();
    }
    answer.server().servedAt = Clock.SYSTEM.steady();
    if (answer.error() != null) {
      throw answer.error().rethrown();
    }
    if (givesLease()) {
      servers.noteRenewer(answer.server());
    } else if (style == Style.SHORT && (!attempts.isEmpty() || !setbacks.isEmpty())) {
      servers.preferred = answer.server();
    }
    return answer;
  }

  private boolean givesLease() {
    return style == Style.RENEWAL || style == Style.OPENING;
  }

  private Outcome step(long deadline) throws InterruptedException {
    long now = Clock.SYSTEM.steady();
    if (now >= deadline) {
      throw new BastionException(Kind.UNAVAILABLE, "no answer to " + method + " in time" + explanation());
    }
    review(now);
    boolean isStuck = attempts.stream().allMatch(attempt -> attempt.connection.isSilent());
    boolean mustFollow = style == Style.WAITING && followed != servers.renewer;
    long nextAt = Math.max(pausedUntil, isStuck || mustFollow ? now : lateAt);
    if (now >= nextAt) {
      boolean isSent = attemptSomewhere(now, !isStuck && !mustFollow);
      nextAt = isSent ? lateAt : now + (style.lane == Lane.RENEWALS ? Timing.FIRST_PAUSE : backOff());
    }
    var exchange = ended.poll(Math.min(Math.min(nextAt, deadline) - now, Clock.TICK), TimeUnit.NANOSECONDS);
    return exchange == null ? null : take(exchange);
  }

  private String explanation() {
    var unknown = servers.given().stream().filter(address -> address.known().isEmpty()).findFirst();
    var why = lastError != null ? lastError : unknown.map(Address::trouble).orElse(null);
    return why == null ? "" : " (last attempt: " + why.getMessage() + ")";
  }

  private void review(long now) {
    if (style == Style.RENEWAL) {
      attempts.stream().filter(attempt -> now - attempt.sent.steady() >= Timing.PATIENCE).forEach(servers.signs::noteOverdue);
    }
    if (style == Style.WAITING && attempts.size() > 1) {
      var newest = attempts.get(1);
      if (now - newest.sent.steady() > Timing.MAX_PATIENCE && newest.wasTransmitted() && !newest.connection.isSilent()) {
        drop(attempts.remove(0));
      }
    }
  }

  /** Returns false if no server can be tried yet. */
  private boolean attemptSomewhere(long now, boolean isLate) {
    var order = order(isLate);
    if (style == Style.WAITING && followed != servers.renewer && isAliveAt(servers.renewer, Clock.NEVER)) {
      followed = servers.renewer;
      return true;
    }
    for (var server : order) {
      if (attemptAt(server, now, isLate)) {
        followed = servers.renewer;
        return true;
      }
    }
    servers.refreshNames(Timing.SECOND);
    return false;
  }

  /** Returns the servers, beginning with the one that is to be tried next. */
  private List<Server> order(boolean isLate) {
    var order = new ArrayList<>(servers.all());
    Server first = style == Style.SHORT ? servers.preferred : servers.renewer;
    var agent = givesLease() ? servers.agent() : null;
    if (last == null || style == Style.WAITING && (isLate || followed != servers.renewer)) {
      Collections.rotate(order, -Math.max(order.indexOf(first), 0));
      if (agent != null && order.remove(agent)) {
        order.add(0, agent);
      }
    } else {
      Collections.rotate(order, -order.indexOf(last) - 1);
      if (agent != null && last == agent && first != agent && order.remove(first)) {
        order.add(0, first);
      }
    }
    return order;
  }

  /** Returns whether the server has an attempt that is younger than maxAge, on a connection that is not silent. */
  private boolean isAliveAt(Server server, long maxAge) {
    long now = Clock.SYSTEM.steady();
    return attempts.stream().anyMatch(attempt -> attempt.server == server && !attempt.connection.isSilent() && now - attempt.sent.steady() < maxAge);
  }

  private boolean attemptAt(Server server, long now, boolean isLate) {
    var setback = setbacks.get(server);
    // To ask a server that has the call already helps only behind a load balancer, so it is done less hastily.
    if (setback != null && now < setback.until() || isAliveAt(server, style == Style.OPENING ? Timing.DEAD_AFTER : 2 * Timing.PATIENCE)) {
      return false;
    }
    boolean hasFailedThere = setback != null && setback.wasTransmitted() && (setback.verdict() == Verdict.OVERLOADED || server.servedAt < setback.at());
    boolean costs = style.lane == Lane.CALLS && (isLate || hasFailedThere);
    if (costs && !servers.budget.take()) {
      return false;
    }
    boolean mayHaveOpened = style == Style.OPENING && (doubts > 0 || attempts.stream().anyMatch(attempt -> !isProbe(attempt)));
    boolean isPaused = style == Style.GREETING && (server.pausedBy() != null || now < servers.signs.dialAt()); // a Server pauses only POSTs
    if (!isPaused && send(server, mayHaveOpened ? servers.get(Servers.READINESS, null) : request())) {
      return true;
    }
    if (costs) {
      servers.budget.refund();
    }
    var failure = server.pausedBy();
    if (failure != null) {
      noteSetback(Outcome.ofFailure(servers, server, failure), false, now);
    }
    return false;
  }

  private Exchange.Request request() {
    return body == null ? servers.get(Servers.GREETING, servers.wanted()) : servers.post(method, body, style == Style.WAITING);
  }

  private static boolean isProbe(Exchange attempt) {
    return attempt.request.path().equals(Servers.READINESS);
  }

  private boolean send(Server server, Exchange.Request request) {
    var attempt = new Exchange(server, request, this::onEnd);
    var earlier = attempts.stream().map(other -> other.connection).toList();
    boolean isRepeat = setbacks.containsKey(server) || attempts.stream().anyMatch(other -> other.server == server);
    if (!server.send(style.lane, attempt, earlier, isRepeat)) {
      return false;
    }
    attempts.add(attempt);
    if (attempts.size() > style.maxAttempts) {
      drop(attempts.remove(1)); // the oldest may be all but done, on a slow link
    }
    last = server;
    lateAt = attempt.sent.steady() + timeFor(attempt);
    return true;
  }

  private long timeFor(Exchange attempt) {
    if (style == Style.WAITING) {
      return attempt.server == servers.renewer && !attempt.connection.isHttp1 ? Timing.jitter(WATCHED_WAIT) : UNWATCHED_WAIT;
    }
    if (style == Style.SHORT && attempts.size() > 1) {
      patience = Math.min(patience + patience / 2, MAX_PATIENCE);
    }
    return isProbe(attempt) ? Timing.PATIENCE : patience;
  }

  private void drop(Exchange attempt) {
    attempt.cancel();
    doubts += attempt.wasTransmitted() && !isProbe(attempt) ? 1 : 0;
  }

  /** Returns the cell's answer, if an attempt has ended with that. */
  private Outcome take(Exchange attempt) {
    if (!attempts.remove(attempt)) { // it ended as it was being dropped
      passOnStray(attempt);
      return null;
    }
    var response = attempt.response();
    if (isProbe(attempt) && response != null) {
      takeReadiness(attempt.server, response);
      return null;
    }
    var outcome = Outcome.of(servers, attempt);
    if (isAnswer(outcome)) {
      return outcome;
    }
    doubts += attempt.wasTransmitted() && !isProbe(attempt) && outcome.verdict() != Verdict.OVERLOADED ? 1 : 0;
    long now = Clock.SYSTEM.steady();
    long until = now + Timing.jitter(backOff());
    if (outcome.verdict() == Verdict.OVERLOADED && (response == null || style == Style.RENEWAL)) {
      until = Math.max(until, servers.signs.noteCrowd());
    }
    if (style != Style.RENEWAL) { // the time is the cell's, so no other server will do sooner
      pausedUntil = Math.max(pausedUntil, now + outcome.retryAfter());
    }
    if (style == Style.WAITING) {
      lateAt = Math.min(lateAt, now + UNWATCHED_WAIT);
    } else if (attempt.server == last && (style != Style.OPENING || isProbe(attempt))) {
      lateAt = now;
    }
    noteSetback(outcome, attempt.wasTransmitted(), until);
    return null;
  }

  private void takeReadiness(Server server, Exchange.Response response) {
    if (response.status() == 503) {
      long now = Clock.SYSTEM.steady();
      lateAt = now;
      noteSetback(Outcome.failure(server, Verdict.FAILED, Kind.UNAVAILABLE, new String(response.body(), UTF_8).strip()), true, now + Timing.jitter(2 * backOff()));
      return;
    }
    attempts.stream().filter(other -> isProbe(other) || !other.wasTransmitted()).toList().forEach(other -> {
      attempts.remove(other);
      drop(other);
    });
    send(server, request());
  }

  private long backOff() {
    backoff = Math.min(backoff + backoff / 4, MAX_BACKOFF);
    return backoff;
  }

  private boolean isAnswer(Outcome outcome) {
    var kind = outcome.error() == null ? null : outcome.error().kind();
    // A proxy refuses an administrator, so PERMISSION is the cell's word only from a server that has served us.
    boolean hasServed = outcome.server() == servers.preferred || outcome.server() == servers.renewer;
    boolean isOneServers = kind == Kind.PERMISSION && (givesLease() || !hasServed);
    boolean mayBeOurOwnDoing = kind == Kind.LIMIT && style == Style.OPENING && attempts.stream().anyMatch(other -> !isProbe(other) && other.wasTransmitted());
    return outcome.verdict() == Verdict.ANSWERED && !isOneServers && !mayBeOurOwnDoing;
  }

  /** Throws if every server has refused. */
  private void noteSetback(Outcome outcome, boolean wasTransmitted, long until) {
    var error = outcome.error();
    boolean isRefusal = outcome.verdict() == Verdict.REFUSED || error.kind() == Kind.PERMISSION;
    if (isRefusal || setbacks.values().stream().noneMatch(setback -> setback.verdict() == Verdict.REFUSED)) {
      lastError = error; // a refusal says more than a dead address
    }
    setbacks.put(outcome.server(), new Setback(isRefusal ? Verdict.REFUSED : outcome.verdict(), wasTransmitted, Clock.SYSTEM.steady(), until));
    boolean areAllKnown = servers.given().stream().noneMatch(address -> address.known().isEmpty());
    if (areAllKnown && servers.all().stream().allMatch(server -> setbacks.containsKey(server) && setbacks.get(server).verdict() == Verdict.REFUSED)) {
      throw error.rethrown();
    }
    servers.refreshNames(Timing.SECOND);
  }

  private void onEnd(Exchange attempt) {
    synchronized (ended) {
      if (isOver) {
        passOnStray(attempt);
      } else {
        ended.add(attempt);
      }
    }
  }

  /** Gives up what is under way, but for an Open that a server has: only its answer can say which session to close. */
  private void finish() {
    synchronized (ended) {
      if (isOver) {
        return;
      }
      isOver = true;
    }
    ended.forEach(this::passOnStray);
    attempts.stream().filter(attempt -> style != Style.OPENING || isProbe(attempt) || !attempt.wasTransmitted()).forEach(this::drop);
  }

  private void passOnStray(Exchange attempt) {
    if (style == Style.OPENING && !isProbe(attempt) && attempt.response() != null) {
      Threads.execute(() -> onStray.accept(Outcome.of(servers, attempt)));
    }
  }
}
