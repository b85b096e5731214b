package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.LONG;
import static io.github.tallowmere.bastion.Expect.equal;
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
    var servers = new Servers(cell, null, new Http(null), false);
    servers.preferred = first;
    new Census(servers, turn, Clock.after(timeout)).chooseCell();
    servers.preferred = first;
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

  void testHungAddressHasItsWholeTurnAndNoMore() throws Exception {
    try (var hung = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String cell = id + "@" + old + ",127.0.0.1:" + hung.getLocalPort();
      equal(taken(cell, 0, Census.TURN, LONG), "old");
      fails(Kind.UNAVAILABLE, () -> taken(cell, 0, LONG.toNanos(), Duration.ofSeconds(2)));
    }
  }
}
