package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.LONG;
import static io.github.tallowmere.bastion.Expect.equal;
import static io.github.tallowmere.bastion.Expect.eventually;
import static io.github.tallowmere.bastion.Expect.fails;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;

/**
 * The tests of addresses that lead to several cells. The arguments are a cell's id and name, and the HTTP
 * addresses of that cell, of its restoration and of a stranger. In the first two, /which says which it is.
 */
final class CensusChecks {
  private final String id;
  private final String name;
  private final String old;
  private final String restored;
  private final String stranger;

  private CensusChecks(String[] args) {
    id = args[0];
    name = args[1];
    old = args[2];
    restored = args[3];
    stranger = args[4];
  }

  public static void main(String[] args) {
    Expect.runAll(new CensusChecks(args));
  }

  private static String taken(String cell, int first, long turn, Duration timeout) throws InterruptedException {
    var servers = new Servers(cell, null, new Trust(null));
    servers.network.start();
    servers.noteRenewer(servers.all().get(first));
    new Census(servers, turn, Clock.after(timeout)).chooseCell();
    servers.noteRenewer(servers.all().get(first));
    var read = new Call(servers, "Read", new Json().with("path", "/which")).run(Clock.after(LONG), () -> {});
    return new String(read.reply().bytes("contents"), UTF_8);
  }

  /** Tries each of two addresses first, and gives the other time enough on any machine. */
  private static void wantTaken(String cell, String want) throws InterruptedException {
    for (int first = 0; first < 2; first++) {
      equal(taken(cell, first, LONG.toNanos() / 2, LONG), want);
    }
  }

  private static void wantRefused(String cell, String advice) {
    for (int first : new int[] {0, 1}) {
      equal(fails(Kind.INVALID, () -> taken(cell, first, LONG.toNanos() / 2, LONG)).getMessage().contains(advice), true);
    }
  }

  void testRestorationIsTaken() throws Exception {
    wantTaken(id + "@" + old + "," + restored, "restored");
    wantTaken(old + "," + restored, "restored");
  }

  void testOldNameTakesNeither() {
    wantRefused(name + "@" + old + "," + restored, "has been restored");
  }

  void testStrangerIsPassedOverOnlyIfTheCellIsNamed() throws Exception {
    wantTaken(id + "@" + old + "," + stranger, "old");
    wantRefused(old + "," + stranger, "lead to both");
    wantTaken(name + "@" + old + "," + stranger, "old");
  }

  void testRestorationThatPausesIsStillTaken() throws Exception {
    try (var relay = new Relay(restored)) {
      relay.stalls = true;
      var client = Threads.start(() -> Client.builder(id + "@" + old + "," + relay.address()).timeout(LONG).connect());
      eventually(() -> relay.accepted.get() > 0);
      Thread.sleep(1500);
      relay.stalls = false;
      eventually(() -> readsOrLeaves(client.get(), "restored")); // on a starved machine it may be found only afterwards
    }
  }

  private static boolean readsOrLeaves(Client client, String want) throws InterruptedException {
    try {
      return client.read("/which").text().equals(want);
    } catch (BastionException e) {
      return e.kind() == Kind.INVALID && e.getMessage().contains("has been restored as");
    }
  }

  void testCellIsLeftOnceItsRestorationAnswers() throws Exception {
    try (var relay = new Relay(restored)) {
      relay.hangsUp = true;
      var client = Client.builder(id + "@" + old + "," + relay.address()).timeout(LONG).connect();
      var lock = client.session().lock("/which", LockOptions.EXCLUSIVE);
      equal(client.read("/which").text(), "old");
      relay.hangsUp = false;
      eventually(() -> !lock.isHeld());
      fails(Kind.EXPIRED, lock::check);
      equal(fails(Kind.INVALID, client::session).getMessage().contains("has been restored as"), true);
      fails(Kind.INVALID, () -> client.read("/which"));
    }
  }

  void testServerThatHangsDuringTheCensusIsNotTheFirstAskedForASession() throws Exception {
    try (var hung = new ServerSocket(0, 50, InetAddress.getLoopbackAddress()); var early = new Relay(old); var other = new Relay(old)) {
      var servers = new Servers(id + "@" + early.address() + "," + other.address() + ",127.0.0.1:" + hung.getLocalPort(), null, new Trust(null));
      servers.network.start();
      var first = servers.all().stream().filter(server -> server.address.getPort() == early.port()).findFirst().orElseThrow();
      servers.noteRenewer(first);
      var census = Threads.start(() -> {
        new Census(servers, 2 * Census.TURN, Clock.after(LONG)).chooseCell();
        return servers.renewer;
      });
      eventually(() -> servers.all().stream().anyMatch(server -> server.servedAt != Long.MIN_VALUE));
      early.stalls = true;
      equal(census.get().address.getPort(), other.port());
    }
  }

  void testOtherServersAreGreetedBeforeTheFirstAnswer() throws Exception {
    try (var one = new Relay(old); var other = new Relay(old)) {
      var servers = new Servers(id + "@" + one.address() + "," + other.address(), null, new Trust(null));
      servers.network.start();
      new Census(servers, Census.TURN, Clock.after(LONG)).greetFirst(null, () -> {
        try {
          eventually(() -> one.accepted.get() > 0 && other.accepted.get() > 0); // this runs before the first greeting's first attempt
        } catch (Exception e) {
          throw new AssertionError(e);
        }
      });
    }
  }

  void testHungAddressHasItsWholeTurnAndNoMore() throws Exception {
    try (var hung = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String cell = id + "@" + old + ",127.0.0.1:" + hung.getLocalPort();
      equal(taken(cell, 0, Census.TURN, LONG), "old");
      fails(Kind.UNAVAILABLE, () -> taken(cell, 0, LONG.toNanos(), Duration.ofSeconds(2)));
    }
  }
}
