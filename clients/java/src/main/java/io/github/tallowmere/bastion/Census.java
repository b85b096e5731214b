package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Servers.Outcome;
import io.github.tallowmere.bastion.Servers.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Chooses a new client's cell (P13). An old cell that is cut off from its restoration goes on serving, and a list
 * of addresses may lead to both, or to a stranger. Which answers first must not matter, so this greets them all.
 * A cell is known by the first of its servers' answers.
 */
final class Census {
  /** What the other addresses have, beyond twice the time that the first took to answer. */
  static final long TURN = Duration.ofSeconds(1).toNanos();

  private final Servers servers;
  private final long turn;
  private final long deadline;

  Census(Servers servers, long turn, long deadline) {
    this.servers = servers;
    this.turn = turn;
    this.deadline = deadline;
  }

  /** Keeps the client to the cell that has replaced all the others that its addresses could mean, or throws. */
  void chooseCell() throws InterruptedException {
    var first = new Call(servers, Servers.GREETING, new Json()).run(deadline, () -> {});
    var cells = cellsBeside(first);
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
    servers.preferred = chosen.server();
    servers.keepTo(chosen.cellId());
  }

  /** Returns every cell that answers in its turn, beginning with the first. */
  private Collection<Outcome> cellsBeside(Outcome first) throws InterruptedException {
    long now = Clock.SYSTEM.steady();
    long turnEnds = now + turn + 2 * (now - first.sent().steady());
    var cells = new LinkedHashMap<String, Outcome>();
    cells.put(first.cellId(), first);
    var greetings = new ArrayList<Future<Outcome>>();
    try {
      for (int i = 0; i < servers.count(); i++) {
        int server = i;
        if (server != first.server()) {
          greetings.add(Threads.start(() -> servers.greet(server, null)));
        }
      }
      for (var greeting : greetings) {
        var outcome = await(greeting, Math.min(turnEnds, deadline));
        if (outcome == null && deadline < turnEnds) {
          throw new BastionException(Kind.UNAVAILABLE, "an address has yet to say of which cell it is: take it out of the list, or allow more time");
        }
        if (outcome != null && outcome.cellId() != null) {
          cells.putIfAbsent(outcome.cellId(), outcome);
        }
      }
    } finally {
      greetings.forEach(greeting -> greeting.cancel(true));
    }
    return cells.values();
  }

  private boolean isMeant(Outcome cell) throws InterruptedException {
    return servers.named == null || answersTo(cell, servers.named);
  }

  private boolean answersTo(Outcome cell, String nameOrId) throws InterruptedException {
    var outcome = await(Threads.start(() -> servers.greet(cell.server(), nameOrId)), deadline);
    if (outcome == null || outcome.verdict() == Verdict.FAILED) {
      throw new BastionException(Kind.UNAVAILABLE, "the addresses lead to several cells, and " + describe(cell) + " has stopped answering");
    }
    return cell.cellId().equals(outcome.cellId());
  }

  /** Returns null, and gives the greeting up, if it has not ended by then. */
  private static Outcome await(Future<Outcome> greeting, long until) throws InterruptedException {
    try {
      return greeting.get(until - Clock.SYSTEM.steady(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      return null;
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    } finally {
      greeting.cancel(true);
    }
  }

  private String describe(Outcome cell) {
    return "cell " + cell.cellId() + " at " + servers.address(cell.server());
  }
}
