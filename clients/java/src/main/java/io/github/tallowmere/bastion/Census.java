package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Outcome.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses a new client's cell (P13). An old cell that is cut off from its restoration goes on serving, and a list
 * of addresses may lead to both, or to a stranger. Which answers first must not matter, so this greets them all.
 * A cell is known by the first of its servers' answers.
 */
final class Census {
  /** What a silent server has from when connecting began. That is time for a lost packet, or a pause of 3 s. */
  static final long TURN = 7 * Timing.SECOND / 2;

  /** Of a name that has more addresses, the rest are left to the {@link Lookout}. */
  static final int SAMPLE = 9;

  private final Servers servers;
  private final long turn;
  private final long deadline;
  private final long began = Clock.SYSTEM.steady();
  private Greetings greetings;
  private long staleAt = Clock.NEVER; // when the first answer no longer shows that its server runs

  Census(Servers servers, long turn, long deadline) {
    this.servers = servers;
    this.turn = turn;
    this.deadline = deadline;
  }

  /** Keeps the client to the cell that has replaced all the others that its addresses could mean, or throws. */
  void chooseCell() throws InterruptedException {
    var first = greetFirst(null, () -> {});
    var answers = greetOthers(first).values().stream().map(answer -> Outcome.of(servers, answer)).filter(answer -> answer.cellId() != null).toList();
    var cells = cellsAmong(first, answers);
    var chosen = first;
    for (var cell : cells) {
      if (cell != chosen && answersTo(cell, chosen.cellId())) { // as a restoration does to its original's id
        chosen = cell;
      }
    }
    if (chosen != first && !isMeant(chosen)) {
      throw new BastionException(Kind.INVALID, describe(first) + " has been restored as " + describe(chosen) + ": stop the old cell for good, and give the new one's id");
    }
    for (var cell : cells) {
      if (cell != chosen && !answersTo(chosen, cell.cellId()) && isMeant(cell)) {
        throw new BastionException(Kind.INVALID, "the addresses lead to both " + describe(chosen) + " and " + describe(cell) + ": give one's id, as ID@HOST:PORT");
      }
    }
    first.server().isCleared = true;
    answers.forEach(answer -> answer.server().isCleared = true);
    servers.noteRenewer(chosen.server());
    servers.keepTo(chosen.cellId());
    findRunningServer(() -> {});
  }

  /** Returns the cell's first answer. The other servers are greeted meanwhile, or a far client would make two handshakes in a row (P10). */
  Outcome greetFirst(String wanted, Runnable check) throws InterruptedException {
    greetings = new Greetings(servers, servers.get(Servers.GREETING, wanted));
    try {
      if (servers.cellId() == null) { // a later session may be one of a whole fleet's, after an outage
        servers.awaitNames(Math.min(began + Timing.PATIENCE / 4, deadline));
        greetings.begin(sample());
      }
      var first = Call.greeting(servers).run(deadline, check);
      if (Clock.SYSTEM.steady() - began > TURN) { // the early answers may be out of date
        greetings.cancel();
        greetings = new Greetings(servers, servers.get(Servers.GREETING, wanted));
      }
      return first;
    } catch (InterruptedException | RuntimeException e) {
      greetings.cancel();
      throw e;
    }
  }

  /** Follows greetOthers. If that took long, the server that answered first may have hung, and an Open would be slow to leave it (P10). */
  void findRunningServer(Runnable check) throws InterruptedException {
    if (Clock.SYSTEM.steady() >= staleAt) {
      var answer = Call.greeting(servers).run(deadline, check);
      if (servers.cellId().equals(answer.cellId())) {
        servers.noteRenewer(answer.server());
      }
    }
  }

  /** Greets the servers beside one that has answered, and returns the exchanges that end in their turn. */
  Map<Server, Exchange> greetOthers(Outcome first) throws InterruptedException {
    long answerTime = Clock.SYSTEM.steady() - first.sent().steady();
    staleAt = Clock.SYSTEM.steady() + Timing.PATIENCE + 2 * answerTime;
    boolean areNamesKnown = servers.awaitNames(Math.min(began + turn, deadline));
    var others = sample();
    others.remove(first.server());
    long turnEnds = Math.max(began + turn, Clock.SYSTEM.steady() + Timing.PATIENCE + 2 * answerTime);
    var answers = greetings.ask(others, Math.min(turnEnds, deadline));
    if ((answers.size() < others.size() || !areNamesKnown) && Clock.SYSTEM.steady() >= deadline) {
      throw new BastionException(Kind.UNAVAILABLE, "an address has yet to say of which cell it is: take it out of the list, or allow more time");
    }
    return answers;
  }

  private List<Server> sample() {
    var chosen = new ArrayList<Server>();
    for (var address : servers.given()) {
      var own = new ArrayList<>(servers.all().stream().filter(server -> address.known().contains(server.address)).toList());
      Collections.shuffle(own);
      own.sort(Comparator.comparing(server -> !greetings.hasBegunWith(server)));
      own.forEach(server -> server.isCleared = true);
      own.stream().limit(SAMPLE).filter(server -> !chosen.contains(server)).forEach(chosen::add);
    }
    chosen.forEach(server -> server.isCleared = false);
    return chosen;
  }

  private static Collection<Outcome> cellsAmong(Outcome first, List<Outcome> answers) {
    var cells = new LinkedHashMap<String, Outcome>();
    cells.put(first.cellId(), first);
    answers.forEach(answer -> cells.putIfAbsent(answer.cellId(), answer));
    return cells.values();
  }

  private boolean isMeant(Outcome cell) throws InterruptedException {
    return servers.named == null || answersTo(cell, servers.named);
  }

  private boolean answersTo(Outcome cell, String nameOrId) throws InterruptedException {
    var answer = Greetings.ask(servers, List.of(cell.server()), servers.get(Servers.GREETING, nameOrId), deadline).get(cell.server());
    var outcome = answer == null ? null : Outcome.of(servers, answer);
    if (outcome == null || outcome.verdict() == Verdict.FAILED || outcome.verdict() == Verdict.OVERLOADED) {
      throw new BastionException(Kind.UNAVAILABLE, "the addresses lead to several cells, and " + describe(cell) + " has stopped answering");
    }
    return cell.cellId().equals(outcome.cellId());
  }

  private static String describe(Outcome cell) {
    return "cell " + cell.cellId() + " at " + cell.server();
  }
}
