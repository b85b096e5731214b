package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.Connection.Lane;
import io.github.tallowmere.bastion.Outcome.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One GET, put to several servers at once. A server that is crowded is asked again, and so is one whose connection was at fault. */
final class Greetings {
  private final Servers servers;
  private final Exchange.Request request;
  private final BlockingQueue<Exchange> ended = new LinkedBlockingQueue<>();
  private final List<Exchange> sent = new ArrayList<>();
  private final Map<Server, Long> unanswered = new HashMap<>(); // each with the time before which it is not asked again
  private final Map<Server, Exchange> answers = new LinkedHashMap<>();

  Greetings(Servers servers, Exchange.Request request) {
    this.servers = servers;
    this.request = request;
  }

  /** Returns the exchanges that have ended by a time, with a response or without. */
  static Map<Server, Exchange> ask(Servers servers, Collection<Server> whom, Exchange.Request request, long until) throws InterruptedException {
    return new Greetings(servers, request).ask(whom, until);
  }

  /** Greets some servers now, and leaves their answers for a later ask. */
  void begin(Collection<Server> whom) {
    for (var server : whom) {
      var exchange = new Exchange(server, request, ended::add);
      if (server.send(Lane.RENEWALS, exchange, List.of(), false)) {
        sent.add(exchange);
      }
    }
  }

  boolean hasBegunWith(Server server) {
    return sent.stream().anyMatch(exchange -> exchange.server == server);
  }

  /** Is called once. A server that has failed since begin, or has named no cell, is asked again, since an outage may have just ended. */
  Map<Server, Exchange> ask(Collection<Server> whom, long until) throws InterruptedException {
    whom.forEach(server -> unanswered.put(server, 0L));
    try {
      for (var early = ended.poll(); early != null; early = ended.poll()) {
        sent.remove(early);
        String id = early.response() == null ? null : early.response().headers().get(Outcome.CELL_ID);
        if (id != null && !id.matches("0+") && unanswered.remove(early.server) != null) {
          answers.put(early.server, early);
        }
      }
      run(until);
    } finally {
      cancel();
    }
    return answers;
  }

  void cancel() {
    sent.forEach(Exchange::cancel);
    sent.clear();
  }

  /** Returns a server's response, or null if it gives none by a time. */
  static Exchange.Response askOne(Servers servers, Server server, Exchange.Request request, long until) throws InterruptedException {
    var exchange = ask(servers, List.of(server), request, until).get(server);
    return exchange == null ? null : exchange.response();
  }

  private void run(long until) throws InterruptedException {
    long began = Clock.SYSTEM.steady();
    for (long now = began; !unanswered.isEmpty() && now < until; now = Clock.SYSTEM.steady()) {
      for (var server : unanswered.keySet()) {
        greetIfDue(server, now);
      }
      var exchange = ended.poll(Math.min(until - now, Timing.FIRST_PAUSE), TimeUnit.NANOSECONDS);
      if (exchange != null) {
        take(exchange, began);
      }
      long waited = now - began;
      unanswered.keySet().removeIf(server -> waited > Timing.PATIENCE / 4 + 3 * servers.longestRoundTrip() && isInUnroutedFamily(server));
    }
  }

  private void greetIfDue(Server server, long now) {
    var earlier = sent.stream().filter(exchange -> exchange.server == server).map(exchange -> exchange.connection).toList();
    if (now >= unanswered.get(server) && earlier.size() < 2 && earlier.stream().allMatch(Connection::isSilent)) {
      var exchange = new Exchange(server, request, ended::add);
      if (server.send(Lane.RENEWALS, exchange, earlier, !earlier.isEmpty())) {
        sent.add(exchange);
      }
    }
  }

  private void take(Exchange exchange, long began) {
    sent.remove(exchange);
    var server = exchange.server;
    if (!unanswered.containsKey(server)) {
      return;
    }
    var failure = exchange.failure();
    if (failure != null && Outcome.ofFailure(servers, server, failure).verdict() == Verdict.OVERLOADED) {
      unanswered.put(server, Clock.SYSTEM.steady() + Timing.jitter(Timing.SECOND));
      return;
    }
    boolean wasStale = failure != null && exchange.connection.established && exchange.connection.connectedAt < began;
    if (!wasStale && !(failure instanceof Connection.Dropped)) {
      unanswered.remove(server);
      answers.put(server, exchange);
    }
  }

  /** Returns whether a server takes no connection, and its name has answered only in the other IP family. */
  private boolean isInUnroutedFamily(Server server) {
    boolean isDark = sent.stream().noneMatch(exchange -> exchange.server == server && exchange.connection.connectedAt != Clock.NEVER);
    var namesakes = servers.all().stream().filter(other -> other.host.equals(server.host) && other.hasSpoken).toList();
    return isDark && !namesakes.isEmpty() && namesakes.stream().noneMatch(other -> other.address.getAddress().getClass() == server.address.getAddress().getClass());
  }
}
