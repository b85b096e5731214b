package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Watches for the restoration of a client's cell (P13). A server that the {@link Census} passed over may be of one, so it is
 * greeted again, ever more seldom. Once a restoration is found with a master, nothing more is sent to the old cell.
 */
final class Lookout {
  private static final long FIRST_PAUSE = 2 * Timing.SECOND;
  private static final long MAX_PAUSE = 20 * 60 * Timing.SECOND;
  private static final long GREETING_TIME = 8 * Timing.SECOND;

  private final Servers servers;
  private final Set<Server> suspects = ConcurrentHashMap.newKeySet(); // which have answered for another cell
  private volatile BastionException replaced;
  private volatile Runnable onReplaced = () -> {};
  private long pause = FIRST_PAUSE;
  private long dueAt = Clock.SYSTEM.steady() + FIRST_PAUSE;
  private int turn; // of the servers that are greeted for no reason

  Lookout(Servers servers) {
    this.servers = servers;
  }

  void onReplaced(Runnable action) {
    onReplaced = action;
  }

  boolean isReplaced() {
    return replaced != null;
  }

  void checkNotReplaced() {
    if (replaced != null) {
      throw replaced.rethrown();
    }
  }

  /** Returns whether a response is from a proxy or an agent that has found our cell's restoration serving. */
  boolean hasLeftOurCell(Exchange.Response response) {
    String id = response.headers().get("bastion-replaced");
    return id != null && id.equals(servers.cellId());
  }

  /** Has a server greeted at once, unless it is under suspicion already. */
  synchronized void suspect(Server server) {
    if (suspects.add(server)) {
      dueAt = 0;
      notifyAll();
    }
  }

  /** Begins the pauses afresh, for servers that have yet to be cleared. */
  synchronized void lookSoon() {
    pause = FIRST_PAUSE;
    dueAt = Math.min(dueAt, Clock.SYSTEM.steady() + Timing.jitter(FIRST_PAUSE));
    notifyAll();
  }

  /** Waits for the cell to answer, and greets every server, before a session that is not the first. It throws if the cell has been restored. */
  void callRoll(Runnable check) throws InterruptedException {
    var census = new Census(servers, Census.TURN, Clock.NEVER);
    var first = census.greetFirst(servers.cellId(), check);
    var answers = census.greetOthers(first);
    first.server().isCleared = true;
    judge(answers);
    lookSoon();
    checkNotReplaced();
    census.findRunningServer(check);
  }

  /** Runs until the cell is found to have been restored, or the thread is interrupted. */
  void run() throws InterruptedException {
    while (replaced == null) {
      boolean isAtRest = awaitRound();
      servers.refreshNames(Timing.SECOND);
      var all = servers.all();
      var whom = new ArrayList<>(all.stream().filter(server -> !server.isCleared && !suspects.contains(server)).toList());
      Collections.shuffle(whom);
      whom.addAll(0, suspects);
      if (isAtRest && !all.isEmpty()) {
        whom.add(0, all.get(turn++ % all.size()));
      }
      // A suspect is not kept waiting for a server that is silent.
      var round = whom.subList(0, Math.min(whom.size(), suspects.isEmpty() ? Census.SAMPLE : suspects.size() + (isAtRest ? 1 : 0)));
      judge(Greetings.ask(servers, round, servers.get(Servers.GREETING, servers.cellId()), Clock.SYSTEM.steady() + GREETING_TIME));
    }
  }

  /** Returns whether the pauses have reached their longest. */
  private synchronized boolean awaitRound() throws InterruptedException {
    for (long left = dueAt - Clock.SYSTEM.steady(); left > 0; left = dueAt - Clock.SYSTEM.steady()) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    boolean isAtRest = pause == MAX_PAUSE;
    boolean hasUnknownName = servers.given().stream().anyMatch(address -> address.known().isEmpty());
    boolean hasDoubt = hasUnknownName || servers.all().stream().anyMatch(server -> !server.isCleared);
    pause = !suspects.isEmpty() ? FIRST_PAUSE : hasDoubt ? Math.min(pause + pause / 2, MAX_PAUSE) : MAX_PAUSE;
    dueAt = Clock.SYSTEM.steady() + Timing.jitter(pause);
    return isAtRest;
  }

  private void judge(Map<Server, Exchange> answers) throws InterruptedException {
    for (var answer : answers.values()) {
      var server = answer.server;
      var response = answer.response();
      if (response != null && hasLeftOurCell(response)) {
        leave("this cell has been restored as another, which " + server + " has found");
        return;
      }
      String id = response == null ? null : otherCellAt(server, response);
      if (id == null) {
        suspects.remove(server);
        server.isCleared = response != null && (response.status() == 421 || servers.cellId().equals(response.headers().get(Outcome.CELL_ID)));
      } else if (hasMaster(server, id)) {
        leave("this cell has been restored as " + id + ", at " + server);
      } else {
        suspects.add(server);
        lookSoon();
      }
    }
  }

  /** Returns the id of a server's cell if that replaces ours, and otherwise null. The response is to a greeting with our id. */
  private String otherCellAt(Server server, Exchange.Response response) throws InterruptedException {
    String id = response.headers().get(Outcome.CELL_ID);
    String named = servers.named;
    // If ours is itself a restoration, a later one from an older backup answers only to the id that the application gave.
    if (response.status() == 421 && named != null && named.matches("(?i)[0-9a-f]{16}") && !named.equalsIgnoreCase(servers.cellId())) {
      var again = ask(server, Servers.GREETING, named);
      id = again == null ? null : again.headers().get(Outcome.CELL_ID);
      var ours = id == null || id.equalsIgnoreCase(named) ? null : ask(servers.renewer, Servers.GREETING, id);
      if (id != null && (id.equalsIgnoreCase(named) || ours != null && servers.cellId().equals(ours.headers().get(Outcome.CELL_ID)))) {
        return null; // it is one that ours has replaced
      }
    }
    return id == null || id.equals(servers.cellId()) || id.matches("0+") ? null : id;
  }

  private boolean hasMaster(Server server, String id) throws InterruptedException {
    var response = ask(server, Servers.READINESS, id);
    return response != null && response.status() == 200;
  }

  private Exchange.Response ask(Server server, String path, String wanted) throws InterruptedException {
    return Greetings.askOne(servers, server, servers.get(path, wanted), Clock.SYSTEM.steady() + GREETING_TIME);
  }

  private void leave(String why) {
    replaced = new BastionException(Kind.INVALID, why + "; connect again");
    onReplaced.run();
    Threads.log(Level.ERROR, replaced.getMessage());
  }
}
