package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The servers that a client's addresses lead to, and what all its calls share. {@link Call} chooses among them. */
final class Servers {
  static final String PROCEDURES = "/bastion.v1.Bastion/";

  /** A GET of this opens nothing, and needs no master. Its answer says which cell the server is of. */
  static final String GREETING = PROCEDURES + "Open";

  /** A GET of this gets 200 from a server that has a master. */
  static final String READINESS = "/readyz";

  final String named; // by the application, or null
  final Trust trust;
  final Network network = new Network();
  final Budget budget = new Budget();
  final Signs signs = new Signs(this);
  final Lookout lookout = new Lookout(this);
  private final List<Address> given = new ArrayList<>(); // the agent first
  private final AtomicLong seen = new AtomicLong(); // the highest revision (R2)
  private volatile List<Server> all = List.of();

  /** The server that last gave a lease. Renewals and calls that wait begin there. */
  volatile Server renewer;

  /** The server at which other calls begin. */
  volatile Server preferred;

  /** The refusal of a cell that has gone back in time, unless there has been a lease since. */
  volatile BastionException wentBack;

  private volatile String cellId; // of our first session's cell, to which we keep (P13)

  Servers(String cell, String agent, Trust trust) {
    int at = cell.indexOf('@');
    this.named = at < 0 ? null : cell.substring(0, at).strip();
    this.trust = trust;
    if (named != null && !named.matches("[!-~]{1,1000}")) {
      throw new BastionException(Kind.INVALID, "give the cell's name or id before the @ in \"" + cell + "\"");
    }
    for (String address : cell.substring(at + 1).split("[,\\s]+")) {
      if (!address.isEmpty()) {
        given.add(new Address(address, false));
      }
    }
    Collections.shuffle(given); // so that a fleet spreads itself
    if (agent != null) {
      given.add(0, new Address(agent, true));
    }
    if (given.isEmpty()) {
      throw new BastionException(Kind.INVALID, "give the --http addresses of some replicas or proxies, as HOST:PORT,HOST:PORT");
    }
    gather();
  }

  /** Makes a server of each IP address. The one that renews stays, though its name may no longer lead to it. */
  private synchronized void gather() {
    var before = new HashMap<InetSocketAddress, Server>();
    all.forEach(server -> before.put(server.address, server));
    var now = new LinkedHashMap<InetSocketAddress, Server>();
    for (var address : given) {
      boolean isSecure = !address.isAgent && trust.context() != null;
      for (var ip : address.known()) {
        now.putIfAbsent(ip, before.containsKey(ip) ? before.get(ip) : new Server(this, address.host, ip, isSecure));
      }
    }
    if (renewer != null) {
      now.putIfAbsent(renewer.address, renewer);
    }
    all = List.copyOf(now.values());
    if (cellId != null && !before.keySet().containsAll(now.keySet())) {
      lookout.lookSoon();
    }
  }

  List<Server> all() {
    return all;
  }

  List<Address> given() {
    return given;
  }

  /** Looks up, in the background, each name whose last look-up is older than this. */
  void refreshNames(long maxAge) {
    given.forEach(address -> address.refresh(maxAge, this::gather));
  }

  /** Waits until every name has been looked up once, and returns false if the time comes first. */
  boolean awaitNames(long until) throws InterruptedException {
    refreshNames(Timing.SECOND);
    while (!given.stream().allMatch(address -> address.isLiteral() || address.hasBeenLookedUp())) {
      if (Clock.SYSTEM.steady() >= until) {
        return false;
      }
      TimeUnit.NANOSECONDS.sleep(Timing.FIRST_PAUSE / 5);
    }
    return true;
  }

  long longestRoundTrip() {
    return all.stream().mapToLong(server -> server.roundTrip).max().orElse(0);
  }

  /** Returns the agent, or null. Of the addresses of its name, one that has served us comes first. */
  Server agent() {
    var ips = given.get(0).isAgent ? given.get(0).known() : List.of();
    return all.stream().filter(server -> ips.contains(server.address)).reduce((a, b) -> b.servedAt > a.servedAt ? b : a).orElse(null);
  }

  /** Notes the server that has given a lease. */
  void noteRenewer(Server server) {
    if (server != renewer || server == agent()) {
      preferred = server;
    }
    renewer = server;
    wentBack = null;
  }

  void keepTo(String id) {
    if (cellId == null) {
      cellId = id;
    }
  }

  String cellId() {
    return cellId;
  }

  /** Returns the name or id that a server must answer to, or null. */
  String wanted() {
    return cellId == null ? named : cellId;
  }

  void noteSeen(long revision) {
    seen.accumulateAndGet(revision, Math::max);
  }

  /** Returns a GET that any server of a cell with this name or id answers, or any at all if that is null. */
  Exchange.Request get(String path, String wanted) {
    return new Exchange.Request(path, wanted == null ? Map.of() : Map.of("bastion-cell", wanted), null, false);
  }

  Exchange.Request post(String method, byte[] body, boolean waits) {
    var headers = new HashMap<>(get(method, wanted()).headers());
    headers.put("content-type", "application/json");
    headers.put(Outcome.SEEN, Long.toString(seen.get()));
    return new Exchange.Request(PROCEDURES + method, headers, body, waits);
  }
}
