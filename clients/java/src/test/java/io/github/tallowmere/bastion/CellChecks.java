package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.LONG;
import static io.github.tallowmere.bastion.Expect.equal;
import static io.github.tallowmere.bastion.Expect.eventually;
import static io.github.tallowmere.bastion.Expect.fails;
import static io.github.tallowmere.bastion.Expect.throwsA;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/**
 * The tests against a cell in TLS. The arguments are its HTTP addresses, and a directory with the credentials
 * admin, alice and foreign. Go has joined /mixed as go:1.
 */
final class CellChecks {
  private final String cell;
  private final Path certs;
  private final Client client;

  private CellChecks(String cell, Path certs) throws InterruptedException {
    this.cell = cell;
    this.certs = certs;
    this.client = connect("admin");
  }

  public static void main(String[] args) throws InterruptedException {
    Expect.runAll(new CellChecks(args[0], Path.of(args[1])));
  }

  private Client connect(String who) throws InterruptedException {
    return Client.builder(cell).certs(certs.resolve(who)).lease(Duration.ofSeconds(30)).timeout(LONG).connect();
  }

  void testFiles() throws Exception {
    for (int size : new int[] {0, 1, 4, 15, 32, 45, 256 << 10}) {
      var contents = new byte[size];
      new Random(size).nextBytes(contents);
      long generation = client.write("/files/é \"\ud83d\ude00", contents);
      var file = client.read("/files/é \"\ud83d\ude00");
      equal(Arrays.equals(file.bytes(), contents), true);
      equal(List.of(file.stat().generation(), file.stat().size(), file.stat().writer()), List.of(generation, size, "admin"));
    }
    equal(client.stat("/files").dir(), true);
    fails(Kind.IS_DIR, () -> client.read("/files"));
    fails(Kind.NOT_FOUND, () -> client.read("/files/none"));
    fails(Kind.NOT_EMPTY, () -> client.delete("/files"));
    fails(Kind.INVALID, () -> client.write("relative", ""));
    fails(Kind.INVALID, () -> client.write("/files/\ud83d", ""));
    fails(Kind.TOO_LARGE, () -> client.write("/files/large", new byte[(256 << 10) + 1]));
  }

  void testTransactions() throws Exception {
    var done = client.commit(Op.write("/txn/a", "1").parents(), Op.add("/txn/n", -3), Op.createSequential("/txn/s-", new byte[0]));
    equal(done.sums(), List.of(-3L));
    equal(client.list("/txn").names(), List.of("a", "n", done.paths().get(0).substring("/txn/".length())));
    equal(fails(Kind.CONFLICT, () -> client.commit(Op.delete("/txn/n"), Op.write("/txn/a", "2").ifGeneration(0))).outcomeUnknown(), false);
    equal(client.read("/txn/n").text(), "-3");
    client.commit(Op.write("/txn/a", "2").ifGeneration(done.revision()));
    fails(Kind.INVALID, () -> client.commit(Op.write("/txn/e", "").ephemeral()));
  }

  void testLongListingAndItsChanges() throws Exception {
    String padding = "x".repeat(240);
    for (int batch = 0; batch < 60; batch++) {
      int first = 10_000 + batch * 100;
      client.commit(IntStream.range(first, first + 100).mapToObj(i -> Op.write("/long/" + i + padding, "").parents()).toArray(Op[]::new));
    }
    var watch = client.watchChildren("/long");
    equal(watch.next().entries().size(), 6000);
    client.commit(Op.delete("/long/10005" + padding), Op.write("/long/\ud83d\ude00", ""), Op.write("/long/\uff21", ""), Op.mkdir("/long/0"));
    equal(watch.next().equals(client.list("/long")), true);
  }

  void testWatch() throws Exception {
    var watch = client.watch("/watched");
    equal(watch.next(), Optional.empty());
    equal(watch.next(Duration.ofMillis(100)), null);
    var next = Threads.start(watch::next);
    client.write("/watched", "a");
    equal(next.get().orElseThrow().text(), "a");
    client.delete("/watched");
    equal(watch.next(), Optional.empty());
  }

  void testLocks() throws Exception {
    var session = client.session();
    var first = session.lock("/lock", LockOptions.EXCLUSIVE.create());
    var hold = first.hold();
    fails(Kind.BUSY, () -> session.lock("/lock", LockOptions.SHARED.noWait()));
    fails(Kind.UNAVAILABLE, () -> session.lock("/lock", LockOptions.EXCLUSIVE.timeout(Duration.ofMillis(300))));
    var fence = Fence.checked("/lock", client);
    fence.write(first.sequencer()).close();
    client.commit(Op.write("/lock", "mine").ifHeld(first.sequencer()));
    var second = Threads.start(() -> session.lock("/lock", LockOptions.SHARED));
    equal(hold.isValid(), true);
    first.release();
    equal(hold.isValid(), false);
    equal(second.get().sequencer().compareTo(first.sequencer()) > 0, true); // so the claim that timed out has gone
    fails(Kind.RELEASED, first::check);
    fails(Kind.STALE, () -> fence.write(first.sequencer()));
    fails(Kind.STALE, () -> client.commit(Op.write("/lock", "late").ifHeld(first.sequencer())));
  }

  void testCloseEndsWhatIsHeld() throws Exception {
    var other = connect("admin");
    var lock = other.session().lock("/closed", LockOptions.EXCLUSIVE.create().lockDelay(Duration.ofSeconds(50)));
    var watch = other.watch("/closed");
    watch.next();
    other.close();
    fails(Kind.CLOSED, lock::check);
    fails(Kind.CLOSED, watch::next);
    client.session().lock("/closed", LockOptions.EXCLUSIVE.noWait());
  }

  void testElection() throws Exception {
    var election = new Election(client, "/election");
    var leaders = election.watch();
    equal(leaders.next(), Optional.empty());
    var term = election.campaign();
    term.publish("first:1");
    equal(leaders.next().orElseThrow().address(), "first:1");
    var events = new LinkedBlockingQueue<String>();
    var candidate = Threads.start(() -> {
      election.lead("second:1", hold -> {
        events.add(election.leader().orElseThrow().address());
        throwsA(InterruptedException.class, () -> Thread.sleep(LONG.toMillis()));
        events.add("valid " + hold.isValid());
      });
      return null;
    });
    term.resign();
    fails(Kind.RELEASED, () -> term.publish("late:1"));
    equal(events.take(), "second:1");
    candidate.cancel(true);
    equal(events.take(), "valid false");
    var failure = new IllegalStateException();
    equal(throwsA(ExecutionException.class, () -> election.lead("", hold -> { throw failure; })).getCause(), failure);
    equal(election.leader(), Optional.empty());
  }

  void testGroupAndItsMemberOutliveASession() throws Exception {
    try (var own = connect("admin")) {
      var group = new Group(own, "/mixed");
      var member = group.join("java:1");
      equal(group.members(), List.of("go:1", "java:1"));
      var first = own.session();
      first.end(Lease.State.EXPIRED);
      eventually(member::isJoined);
      equal(own.session() != first, true);
      equal(own.list("/mixed").entries().size(), 3);
      var others = new Group(client, "/group");
      var watch = others.watch();
      equal(watch.next(), List.of());
      var brief = others.join("a:1");
      equal(watch.next(), List.of("a:1"));
      brief.leave();
      equal(watch.next(), List.of());
    }
  }

  void testRights() throws Exception {
    client.write("/private", "secret");
    try (var alice = connect("alice")) {
      fails(Kind.PERMISSION, () -> alice.read("/private"));
      fails(Kind.PERMISSION, () -> alice.watch("/private").next());
      client.commit(Op.setAcl("/private", new Acl("*", "", "")));
      equal(alice.read("/private").text(), "secret");
      fails(Kind.PERMISSION, () -> alice.session().lock("/private", LockOptions.SHARED));
    }
    fails(Kind.PERMISSION, () -> connect("foreign"));
    fails(Kind.INVALID, () -> Client.builder("other@" + cell).certs(certs.resolve("admin")).connect());
  }

  void testCertificateThatCannotWorkIsNotTakenUp() throws Exception {
    var own = Files.createDirectory(certs.resolve("renewed"));
    for (String file : List.of("ca.crt", "tls.crt", "tls.key")) {
      Files.copy(certs.resolve("admin").resolve(file), own.resolve(file));
    }
    try (var wary = connect("renewed")) {
      for (String file : List.of("tls.crt", "tls.key")) {
        Files.write(own.resolve(file), Files.readAllBytes(certs.resolve("foreign").resolve(file)));
      }
      Thread.sleep(3000);
      wary.stat("/");
      equal(fails(Kind.PERMISSION, () -> connect("renewed")).getMessage().contains("tls.crt does not pass under ca.crt"), true);
    }
  }

  void testServersThatAreRevokedLaterAreRefused() throws Exception {
    var own = Files.createDirectory(certs.resolve("copy"));
    for (String file : List.of("ca.crt", "tls.crt", "tls.key")) {
      Files.copy(certs.resolve("admin").resolve(file), own.resolve(file));
    }
    try (var wary = connect("copy")) {
      wary.stat("/");
      Files.delete(own.resolve("tls.key")); // a revocation must not wait for the other files to be right
      Files.copy(certs.resolve("every-server"), own.resolve("revoked"));
      eventually(() -> {
        try {
          return wary.stat("/") == null;
        } catch (BastionException e) {
          return e.getMessage().contains("revoked");
        }
      });
    }
  }
}
