package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.LONG;
import static io.github.tallowmere.bastion.Expect.equal;
import static io.github.tallowmere.bastion.Expect.eventually;
import static io.github.tallowmere.bastion.Expect.fails;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** The tests of ordinary faults of the network. The arguments are the HTTP address of a cell in the clear, and a file that may be written. */
final class NetworkChecks {
  private final String server;
  private final Path hosts;
  private final Client direct;

  private NetworkChecks(String server, Path hosts) throws InterruptedException {
    this.server = server;
    this.hosts = hosts;
    this.direct = connect(server);
  }

  public static void main(String[] args) throws InterruptedException {
    System.setProperty("jdk.net.hosts.file", args[1]);
    Security.setProperty("networkaddress.cache.ttl", "0");
    Expect.runAll(new NetworkChecks(args[0], Path.of(args[1])));
  }

  private static Client connect(String cell) throws InterruptedException {
    return Client.builder(cell).timeout(LONG).connect();
  }

  private static List<Future<Long>> startWrites(Client client, String dir, int count) {
    return IntStream.range(0, count).mapToObj(i -> Threads.start(() -> client.write(dir + "/" + i, ""))).toList();
  }

  private static void await(List<Future<Long>> writes) throws Exception {
    for (var write : writes) {
      write.get();
    }
  }

  /** Returns once the session has been renewed after this call. */
  private static void awaitRenewal(Session session) throws InterruptedException {
    session.awaitChange(session.awaitChange(session.lease()));
  }

  void testForgottenConnections() throws Exception {
    try (var relay = new Relay(server)) {
      outlastForgottenConnections(relay, "/forgotten");
    }
  }

  void testForgottenConnectionsOfABalancerThatSpeaksOnlyHttp1() throws Exception {
    try (var relay = new Relay(server)) {
      relay.speaksOnlyHttp1 = true;
      outlastForgottenConnections(relay, "/http1");
    }
  }

  /** A holder holds on, a standby hears of its grant, and a watcher of a change. */
  private void outlastForgottenConnections(Relay relay, String dir) throws Exception {
    try (var client = connect(relay.address())) {
      await(startWrites(client, dir, 32));
      var hold = client.session().lock(dir + "/0", LockOptions.EXCLUSIVE).hold();
      var first = direct.session().lock(dir + "/1", LockOptions.EXCLUSIVE);
      var standby = Threads.start(() -> client.session().lock(dir + "/1", LockOptions.EXCLUSIVE));
      var watch = client.watch(dir + "/2");
      watch.next();
      var news = Threads.start(watch::next);
      awaitRenewal(client.session());

      relay.forget();
      first.release();
      direct.write(dir + "/2", new byte[256 << 10]);
      standby.get(15, SECONDS);
      equal(news.get(15, SECONDS).orElseThrow().bytes().length, 256 << 10);
      awaitRenewal(client.session());
      equal(hold.isValid(), true);
    }
  }

  void testStalledCallsShareTheirConnections() throws Exception {
    try (var relay = new Relay(server); var client = connect(relay.address())) {
      var hold = client.session().lock("/stalled", LockOptions.EXCLUSIVE.create()).hold();
      relay.stalls = true;
      var writes = startWrites(client, "/stall", 100);
      Thread.sleep(3000);
      relay.stalls = false;
      await(writes);
      equal("at most " + Math.max(relay.accepted.get(), 12) + " connections", "at most 12 connections");
      equal(hold.isValid(), true);
    }
  }

  void testEachAddressOfANameIsAServerAndOutlastsItsLookUp() throws Exception {
    try (var one = new Relay(server, "127.0.0.2", 0); var other = new Relay(server, "127.0.0.3", one.port())) {
      Files.writeString(hosts, "127.0.0.2 cell.test\n127.0.0.3 cell.test\n");
      try (var client = connect("cell.test:" + one.port())) {
        var hold = client.session().lock("/named", LockOptions.EXCLUSIVE.create()).hold();
        Files.writeString(hosts, "");
        for (var dead : List.of(one, other)) {
          dead.hangsUp = true;
          dead.cut();
          client.write("/named", "");
          awaitRenewal(client.session());
          dead.hangsUp = false;
        }
        equal(hold.isValid(), true);
      }
    }
  }

  void testShutdownReturnsOnlyOnceTheCellHasConfirmedIt() throws Exception {
    try (var relay = new Relay(server)) {
      var client = connect(relay.address());
      client.session().lock("/shut", LockOptions.EXCLUSIVE.create());
      relay.hangsUp = true;
      relay.cut();
      for (int i = 0; i < 2; i++) {
        fails(Kind.UNAVAILABLE, () -> client.shutdown(Duration.ofMillis(300)));
      }
      relay.hangsUp = false;
      client.shutdown(LONG);
      direct.session().lock("/shut", LockOptions.EXCLUSIVE.noWait());
      eventually(relay.open::isEmpty);
    }
  }

  void testShutdownClosesASessionThatWasGivenUp() throws Exception {
    var client = connect(server);
    client.session().lock("/given-up", LockOptions.EXCLUSIVE.create());
    client.session().end(Lease.State.EXPIRED);
    client.session();
    client.shutdown(LONG);
    direct.session().lock("/given-up", LockOptions.EXCLUSIVE.noWait());
  }
}
