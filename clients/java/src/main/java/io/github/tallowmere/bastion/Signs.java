package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.Connection.Lane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Signs that the cell is back after an outage, and has yet to get to this client (L6). A session in jeopardy waits on while
 * it has them, and the client spares a crowded cell its handshakes. docs/protocol.md lists the signs.
 */
final class Signs {
  private final Servers servers;
  private volatile Session session; // null until the first
  private volatile long lease = Duration.ofSeconds(12).toNanos();
  private volatile long dialAt;
  private long window; // of the pause after the last sign of a crowd
  private Exchange probe;

  Signs(Servers servers) {
    this.servers = servers;
  }

  /** Notes that a session has been given a lease. */
  synchronized void noteLease(Session renewed, Duration granted) {
    session = renewed;
    lease = granted.toNanos();
    window = 0;
    dialAt = 0;
  }

  /** Notes that a server has turned away a handshake or a renewal for want of time. It returns when to dial again. */
  long noteCrowd() {
    synchronized (this) {
      long now = Clock.SYSTEM.steady();
      if (now >= dialAt) { // or else it is the same news, from another call
        window = Math.min(Math.max(2 * window, Timing.SECOND), Math.min(4 * Timing.SECOND, lease / 3));
        dialAt = now + ThreadLocalRandom.current().nextLong(window + 1);
      }
    }
    give();
    return dialAt;
  }

  /** Notes a renewal that has had no answer for a second. Only the thread that renews calls it. */
  void noteOverdue(Exchange renewal) {
    long now = Clock.SYSTEM.steady();
    var server = renewal.server;
    boolean isDue = probe == null || now - probe.sent.steady() >= 2 * Timing.SECOND;
    if (isDue && isInJeopardy() && renewal.wasTransmitted() && !renewal.connection.isSilent()) {
      if (probe != null && probe.connection != null) {
        probe.cancel();
      }
      probe = new Exchange(server, servers.get(Servers.READINESS, servers.cellId()), this::noteReadiness);
      server.send(Lane.RENEWALS, probe, List.of(), false);
    }
  }

  private void noteReadiness(Exchange answered) {
    var response = answered.response();
    if (response != null && response.status() == 200 && servers.cellId().equals(response.headers().get(Outcome.CELL_ID))) {
      give();
    }
  }

  boolean isInJeopardy() {
    return session != null && session.isInJeopardy();
  }

  /** Gives the session a sign. */
  void give() {
    if (session != null) {
      session.noteSignOfLife();
    }
  }

  /** Returns the time before which no connection is to be begun. */
  long dialAt() {
    return dialAt;
  }

  /** Returns the longest pause between dials of a dead address. It grows with their number, so that a fleet does not dial them flat out. */
  long maxRedialPause() {
    long dead = servers.all().stream().filter(server -> server.wasUnreachable).count();
    return Math.min(Math.min(3, Math.max(dead, 1)) * Timing.SECOND, lease / 3);
  }
}
