package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.equal;
import static io.github.tallowmere.bastion.Expect.fails;
import static io.github.tallowmere.bastion.Expect.throwsA;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Lease.State;
import io.github.tallowmere.bastion.LeaseTimer.Moment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** The tests that need no cell. The arguments are an empty directory, and sequencers that Go has made, in order. */
final class RuleChecks {
  private static final Json TERMS = Json.parse("{\"renew\": \"2s\", \"safe\": \"10s\", \"giveUp\": \"55s\", \"granted\": \"10.100s\"}");
  private static final long SECOND = 1_000_000_000;

  private final List<String> args;

  private RuleChecks(List<String> args) {
    this.args = args;
  }

  public static void main(String[] args) {
    Expect.runAll(new RuleChecks(List.of(args)));
  }

  private static Moment at(long seconds) {
    return new Moment(seconds * SECOND, seconds * SECOND);
  }

  void testLeaseCountsFromTheSendLessATenth() {
    var timer = new LeaseTimer(at(0), TERMS);
    timer.renew(at(8), at(2), TERMS);
    equal(timer.at(at(8)).left(), Duration.ofSeconds(3));
    equal(timer.at(at(11)).state(), State.JEOPARDY);
    equal(timer.at(at(56)).state(), State.JEOPARDY);
    equal(timer.at(at(57)).state(), State.EXPIRED);
  }

  void testRevokedIsReadInEveryFormThatServersTake() throws Exception {
    var random = new BigInteger("7d3f09a1c25b48e6", 16);
    for (String line : List.of(
        "7D3F09A1C25B48E6 lost", "serial=0x7d3f09a1c25b48e6", "Serial Number: 7d:3f:09:a1:c2:5b:48:e6", "7d 3f 09 a1 c2 5b 48 e6 lost", "7d-3f-09-a1-c2-5b-48-e6",
        random + " lost", random + " (0x7d3f09a1c25b48e6)", "1111111111111111a, 7d3f09a1c25b48e6", "\"7d3f09a1\u200bc25b48e6\",lost",
        "7d3f09a1c25b48e6 stolen by bastion://prod/client/laptop")) {
      equal(line + ": " + Revoked.serials("# a comment\n\n" + line).contains(random), line + ": true");
    }
    equal(Revoked.serials("4096 (0x1000)\r10 bastion://prod/client/laptop\n11 bastion://prod/proxy/p1"), Set.of(BigInteger.valueOf(0x1000), BigInteger.valueOf(0x11)));
    equal(Revoked.serials("2622366167 lost\n409900"), Set.of(BigInteger.valueOf(0x2622366167L), BigInteger.valueOf(2622366167L), BigInteger.valueOf(0x409900)));
    throwsA(GeneralSecurityException.class, () -> Revoked.serials("the laptop"));
  }

  void testPemThatIsCommentedOutIsNotRead() {
    String block = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
    for (String text : List.of(block.replaceAll("(?m)^", "# "), "#" + block, " " + block, block.replace("AAAA", "#AAAA"), block.replace("-----END", "#-----END"))) {
      equal(text + Credentials.pem(text + block, "CERTIFICATE").size(), text + 1);
    }
    equal(Credentials.pem("subject=x\r\n" + block.replace("\n", " \r\n"), "CERTIFICATE").size(), 1);
  }

  // Earlier releases do not say which cell answers, and a restored cell takes calls that name its original.
  void testServerThatDoesNotNameItsCellIsRefused() throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", exchange -> {
      byte[] body = ("{\"secret\": \"1\", \"id\": \"1\", \"lease\": " + TERMS + "}").getBytes(UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    });
    server.start();
    var builder = Client.builder("127.0.0.1:" + server.getAddress().getPort());
    equal(fails(Kind.INVALID, builder::connect).getMessage().contains("upgrade"), true);
  }

  void testAddressesAreGreetedBeforeASessionIsOpened() throws Exception {
    var methods = new ConcurrentSkipListSet<String>();
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", exchange -> {
      methods.add(exchange.getRequestMethod());
      exchange.sendResponseHeaders(405, -1); // with no id, as in an earlier release
      exchange.close();
    });
    server.start();
    String address = "127.0.0.1:" + server.getAddress().getPort();
    equal(fails(Kind.INVALID, Client.builder(address + "," + address)::connect).getMessage().contains("upgrade"), true);
    equal(methods, Set.of("GET"));
  }

  void testSlowRenewalIsNotOvertakenAtItsOwnServer() throws Exception {
    var calls = new AtomicLong();
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", exchange -> calls.incrementAndGet());
    server.start();
    var servers = new Servers("", "127.0.0.1:" + server.getAddress().getPort(), new Trust(null));
    servers.network.start();
    var renewal = new Call(servers, "KeepAlive", new Json()).renewing(SECOND / 10);
    fails(Kind.UNAVAILABLE, () -> renewal.run(Clock.after(Duration.ofSeconds(1)), () -> {}));
    equal(calls.get() <= 1, true);
  }

  void testLapseCountsThoughNobodyLooked() {
    var timer = new LeaseTimer(at(0), TERMS);
    equal(timer.at(at(1)).lapses(), 0L);
    timer.renew(at(20), at(19), TERMS);
    equal(timer.at(at(20)).state(), State.SAFE);
    equal(timer.at(at(20)).lapses(), 1L);
  }

  void testLateRenewalRevivesNothing() {
    var timer = new LeaseTimer(at(0), TERMS);
    timer.renew(at(20), at(2), TERMS);
    equal(timer.at(at(20)).state(), State.JEOPARDY);
    timer.renew(at(60), at(59), TERMS);
    equal(timer.at(at(60)).state(), State.EXPIRED);
  }

  void testSleepOfTheMachineEndsTheLeaseAndNotTheSession() {
    var wall = new AtomicLong(1000 * SECOND);
    var clock = new Clock(() -> 5, wall::get);
    var timer = new LeaseTimer(at(0), TERMS);
    wall.addAndGet(-500 * SECOND);
    equal(clock.now(), 0L);
    wall.addAndGet(100 * SECOND);
    equal(timer.at(new Moment(clock.now(), clock.steady())).state(), State.JEOPARDY);
  }

  void testJumpOfTheWallClockWaitsASecondForTheCell() {
    var mended = new LeaseTimer(at(0), TERMS);
    var slept = new LeaseTimer(at(0), TERMS);
    for (var timer : List.of(mended, slept)) {
      timer.at(at(1));
      equal(timer.doubtLeft(new Moment(101 * SECOND, SECOND)), SECOND);
      timer.renew(new Moment(101 * SECOND, SECOND), at(1), TERMS); // which was asked for before the jump
      equal(timer.doubtLeft(new Moment(101 * SECOND, SECOND)), SECOND);
    }
    mended.renew(new Moment(101 * SECOND, SECOND), new Moment(101 * SECOND, SECOND), TERMS);
    var later = new Moment(102 * SECOND, 2 * SECOND);
    equal(List.of(mended.doubtLeft(later), mended.at(later).state(), mended.at(later).lapses()), List.of(0L, State.SAFE, 0L));
    equal(List.of(slept.doubtLeft(later), slept.at(later).state()), List.of(0L, State.JEOPARDY));
    equal(mended.doubtLeft(new Moment(110 * SECOND, 10 * SECOND)), 0L); // it has truly run out
  }

  void testSignsOfLifeCountOnlyInJeopardyAndForOnePeriodMore() {
    for (long[] signsAndEnd : new long[][] {{5, 5, 55}, {20, 20, 75}, {50, 100, 110}, {56, 56, 56}}) {
      var timer = new LeaseTimer(at(0), TERMS);
      timer.noteSignOfLife(at(signsAndEnd[0]));
      timer.noteSignOfLife(at(signsAndEnd[1]));
      equal(timer.at(at(signsAndEnd[2] - 1)).state(), signsAndEnd[0] < 55 ? State.JEOPARDY : State.EXPIRED);
      equal(timer.at(at(signsAndEnd[2])).state(), State.EXPIRED);
    }
  }

  void testLastingTaskOutlivesAnError() throws Exception {
    var runs = new AtomicLong();
    Threads.startOwn("test", () -> {
      if (runs.incrementAndGet() == 1) {
        throw new OutOfMemoryError("unable to create native thread");
      }
    }).join();
    equal(runs.get(), 2L);
  }

  // The coded strings are from the examples of RFC 7541.
  void testHpack() throws Exception {
    String block = "488264025885aec3771a4b" + "0088" + "25a849e95ba97d7f" + "89" + "25a849e95bb8e8b4bf";
    var headers = Hpack.decode(ByteBuffer.wrap(HexFormat.of().parseHex(block)));
    equal(List.of(headers.get(":status"), headers.get("custom-key")), List.of("302", "custom-value"));
    for (int length : new int[] {0, 126, 127, 254, 255, 1000}) {
      var encoded = new ByteArrayOutputStream();
      Hpack.encode(encoded, "a", "x".repeat(length));
      equal(Hpack.decode(ByteBuffer.wrap(encoded.toByteArray())).get("a"), "x".repeat(length));
    }
  }

  void testJson() {
    String text = "a\"\\\n\u0001é\ud83d\ude00";
    equal(Json.parse(new Json().with("x", List.of(text)).toString()).list("x", String.class), List.of(text));
    equal(Json.parse(new Json().with("n", -1L).toString()).unsigned("n"), -1L);
    equal(Json.parse(new Json().with("d", Duration.ofMillis(1005)).toString()).duration("d"), Duration.ofMillis(1005));
    for (String bad : List.of("", " ", "{", "{\"a\":}", "{\"a\":\"b", "{} x", " \nerror 503: {}", "[]", "{\"a\":\"\\x\"}", "{\"a\":" + "[".repeat(9999))) {
      throwsA(IllegalArgumentException.class, () -> Json.parse(bad));
    }
  }

  void testSequencersAreGos() {
    Sequencer last = null;
    for (String text : args.subList(1, args.size())) {
      var s = Sequencer.parse(text);
      equal(s.toString(), text);
      equal(last == null || last.compareTo(s) < 0, true);
      fails(Kind.INVALID, () -> Sequencer.parse(text.replaceFirst("exclusive", "shared")));
      fails(Kind.INVALID, () -> Sequencer.parse(text + "0"));
      last = s;
    }
    equal(last.number(), -1L);
  }

  private static Sequencer grant(String mode, long number, long tag) {
    String text = String.format("/l:%s:%d:%016x", mode, number, tag);
    return Sequencer.parse(String.format("%s%08x", text, Sequencer.checksum(text)));
  }

  void testSuccessorWaitsForTheRequestThatItOvertakes() throws Exception {
    try (var fence = Fence.durable("/l", Path.of(args.get(0), "waits"), null)) {
      var first = fence.write(grant("exclusive", 1, 0));
      var told = new CountDownLatch(1);
      first.onOvertaken(told::countDown);
      var second = Threads.start(() -> fence.write(grant("exclusive", 2, 0)));
      told.await();
      throwsA(TimeoutException.class, () -> second.get(100, TimeUnit.MILLISECONDS));
      fails(Kind.STALE, () -> fence.write(grant("exclusive", 1, 0)));
      first.close();
      equal(second.get().isOvertaken(), false);
    }
  }

  void testMarksOutliveARestart() throws Exception {
    var dir = Path.of(args.get(0), "absent", "marks");
    try (var fence = Fence.durable("/l", dir, null)) {
      fence.write(grant("exclusive", 5, 0)).close();
      fence.read(grant("shared", 8, 0)).close();
      throwsA(IOException.class, () -> Fence.durable("/l", dir, null));
    }
    throwsA(IOException.class, () -> Fence.durable("/other", dir, null));
    try (var fence = Fence.durable("/l", dir, null)) {
      fence.read(grant("shared", 7, 0)).close();
      fails(Kind.STALE, () -> fence.read(grant("shared", 4, 0)));
      fails(Kind.STALE, () -> fence.read(grant("shared", 8, 1)));
      fails(Kind.STALE, () -> fence.write(grant("exclusive", 5, 0)));
      fails(Kind.PERMISSION, () -> fence.write(grant("shared", 9, 0)));
    }
    Files.writeString(dir.resolve("marks"), Files.readString(dir.resolve("marks")).replace("\n5\n", "\n1\n"));
    throwsA(IOException.class, () -> Fence.durable("/l", dir, null));
  }

  void testBadSettings() {
    for (String cell : List.of("", "host", "@a:1", "a:1/x", "http://a:1", "a:99999")) {
      fails(Kind.INVALID, () -> Client.builder(cell).connect());
    }
    fails(Kind.INVALID, () -> Client.builder("localhost:1").certs(Path.of(args.get(0), "none")).connect());
  }
}
