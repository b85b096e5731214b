package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.Connection.Lane;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;

/**
 * One IP address and port, and the connections to it. Each lane has one, and a second beside one that is silent, since a
 * firewall may have forgotten only that. All calls share them, so however many stall, they cause no more handshakes than one.
 */
final class Server {
  private static final int MAX_HTTP1_CONNECTIONS = 256; // beyond those of calls that wait

  final String host; // as it was given
  final InetSocketAddress address;
  final boolean isSecure;
  private final Servers servers;
  private final List<Connection> connections = new ArrayList<>(); // oldest first

  /** When it last gave the cell's answer to a call. */
  volatile long servedAt = Long.MIN_VALUE;

  /** Whether it has refused or ignored a connection, and has given no response since. */
  volatile boolean wasUnreachable;

  /** Whether it need not be asked again soon if it has replaced our cell. */
  volatile boolean isCleared;

  /** Whether any connection to it has been established. */
  volatile boolean hasSpoken;

  volatile long roundTrip;
  private volatile boolean isHttp1;
  private Throwable failure; // of the last connection, if that was never established
  private SSLContext failedUnder;
  private long pause;
  private long redialAt;

  Server(Servers servers, String host, InetSocketAddress address, boolean isSecure) {
    this.servers = servers;
    this.host = host;
    this.address = address;
    this.isSecure = isSecure;
  }

  String authority() {
    return host + ":" + address.getPort();
  }

  SSLContext context() {
    return isSecure ? servers.trust.context() : null;
  }

  /** Returns for how long it may owe us a word before its connection counts as silent. */
  long patience() {
    return Math.min(Timing.PATIENCE + 2 * roundTrip, Timing.MAX_PATIENCE);
  }

  /**
   * Puts an exchange on the best connection, or a new one. It returns false if no more may be dialled yet, or if there is
   * only a silent one, which has an earlier exchange of the same call.
   */
  synchronized boolean send(Lane lane, Exchange exchange, List<Connection> earlier, boolean isRepeat) {
    var open = connections.stream().filter(connection -> connection.lane == lane && connection.hasRoom()).toList();
    var chosen = isHttp1 && isRepeat ? null : open.stream().filter(connection -> !connection.isSilent()).findFirst().orElse(null);
    if (chosen == null && mayDial(lane, exchange, open)) {
      if (!isHttp1 && open.size() > 1) {
        open.get(1).abandon();
      }
      chosen = dial(lane);
    }
    if (chosen == null && !isHttp1 && !open.isEmpty() && !earlier.contains(open.get(open.size() - 1))) {
      chosen = open.get(open.size() - 1);
    }
    if (chosen != null) {
      chosen.submit(exchange);
    }
    return chosen != null;
  }

  private boolean mayDial(Lane lane, Exchange exchange, List<Connection> silent) {
    long now = Clock.SYSTEM.steady();
    boolean isGreeting = exchange.request.body() == null; // which has pauses of its own
    if (!isGreeting && (pausedBy() != null || now < servers.signs.dialAt())) {
      return false;
    }
    if (isHttp1) {
      return lane == Lane.RENEWALS || exchange.request.waits() || connections.size() < MAX_HTTP1_CONNECTIONS;
    }
    return silent.size() < 2 || now - silent.get(1).silentSince > Timing.MAX_PATIENCE - Timing.PATIENCE;
  }

  private Connection dial(Lane lane) {
    var connection = new Connection(servers.network, this, lane, isHttp1, context());
    servers.network.add(connection);
    connections.add(connection);
    return connection;
  }

  synchronized void sendInHttp1(Lane lane, Exchange exchange) {
    dial(lane).submit(exchange);
  }

  /** Returns the failure after which it is not yet to be dialled again, or null. */
  synchronized Throwable pausedBy() {
    return Clock.SYSTEM.steady() < redialAt && failedUnder == context() ? failure : null;
  }

  /** Returns whether the cell may be crowded, and a handshake for renewals is under way here, which a second one can then resume. */
  boolean isHandshakeToBeAwaited() {
    if (!isSecure || !servers.signs.isInJeopardy()) {
      return false;
    }
    synchronized (this) {
      return connections.stream().anyMatch(connection -> connection.lane == Lane.RENEWALS && !connection.established && !connection.isSilent());
    }
  }

  void noteConnected() {
    if (wasUnreachable) {
      servers.signs.give();
    }
  }

  void noteRoundTrip(long time) {
    roundTrip = (roundTrip + Math.min(time, Timing.PATIENCE)) / 2;
  }

  synchronized void noteEstablished() {
    hasSpoken = true;
    failure = null;
    pause = 0;
  }

  void noteSilent(Connection connection) {
    wasUnreachable |= connection.connectedAt == Clock.NEVER;
  }

  synchronized void noteClosed(Connection connection, Throwable why) {
    connections.remove(connection);
    isHttp1 |= why instanceof Http2.NotSpoken;
    if (connection.established || why instanceof Http2.NotSpoken || why instanceof Connection.Dropped) {
      return;
    }
    wasUnreachable |= connection.connectedAt == Clock.NEVER && why instanceof IOException;
    failure = why;
    failedUnder = connection.context;
    pause = Math.min(Math.max(2 * pause, Timing.FIRST_PAUSE), servers.signs.maxRedialPause());
    redialAt = Clock.SYSTEM.steady() + Timing.jitter(pause);
  }

  @Override
  public String toString() {
    String ip = address.getAddress().getHostAddress();
    return (isSecure ? "https://" : "http://") + authority() + (host.equals(ip) || host.startsWith("[") ? "" : " (" + ip + ")");
  }
}
