package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.LONG;
import static io.github.tallowmere.bastion.Expect.equal;
import static io.github.tallowmere.bastion.Expect.eventually;
import static io.github.tallowmere.bastion.Expect.fails;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Lease.State;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** The tests against a server that is slow, or refuses, as each test tells it to. */
final class RefusalChecks {
  private RefusalChecks() {}

  public static void main(String[] args) {
    Expect.runAll(new RefusalChecks());
  }

  private interface Handler {
    void handle(HttpExchange call) throws Exception;
  }

  /** Opens, renews and closes sessions, unless a method has a handler of its own. */
  private static final class Fake {
    final Map<String, Handler> handlers = new ConcurrentHashMap<>();
    final List<String> calls = new CopyOnWriteArrayList<>();
    final AtomicInteger sessions = new AtomicInteger();
    final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.9", 0), 0); // so that no outgoing connection takes its port while it is stopped
    volatile String lease = "{\"renew\": \"0.2s\", \"safe\": \"60s\", \"giveUp\": \"90s\", \"granted\": \"60s\"}";

    Fake() throws IOException {
      server.setExecutor(Executors.newCachedThreadPool());
      server.createContext("/", call -> {
        String method = call.getRequestURI().getPath().replaceAll(".*/", "");
        calls.add(method + " " + new String(call.getRequestBody().readAllBytes(), UTF_8));
        try {
          handlers.getOrDefault(method, method.equals("Open") ? this::open : other -> answer(other, 200, lease)).handle(call);
        } catch (Exception e) {
          throw new IOException(e);
        }
      });
      server.start();
    }

    void open(HttpExchange call) throws IOException {
      int number = sessions.incrementAndGet();
      answer(call, 200, "{\"secret\": \"" + number + "\", \"id\": \"" + number + "\", \"lease\": " + lease + "}");
    }

    Client connect() throws InterruptedException {
      return Client.builder("127.0.0.9:" + server.getAddress().getPort()).timeout(LONG).connect();
    }

    long count(String method) {
      return calls.stream().filter(call -> call.startsWith(method + " ")).count();
    }
  }

  private static void answer(HttpExchange call, int status, String body, String... headers) throws IOException {
    call.getResponseHeaders().set("Bastion-Cell-Id", "1".repeat(16));
    for (int i = 0; i < headers.length; i += 2) {
      call.getResponseHeaders().set(headers[i], headers[i + 1]);
    }
    call.sendResponseHeaders(status, 0);
    call.getResponseBody().write(body.getBytes(UTF_8));
    call.close();
  }

  private static void overloaded(HttpExchange call, String retryAfter) throws IOException {
    answer(call, 503, "{\"code\": \"unavailable\", \"message\": \"full\"}", "Bastion-Error", "OVERLOADED", "Retry-After", retryAfter);
  }

  void testTimeToRetryIsHeededAndARefusedChangeIsNotInDoubt() throws Exception {
    var fake = new Fake();
    fake.handlers.put("Commit", call -> overloaded(call, "50"));
    var refusal = fails(Kind.UNAVAILABLE, () -> fake.connect().withTimeout(Duration.ofSeconds(5)).write("/f", ""));
    equal(List.of(fake.count("Commit"), refusal.outcomeUnknown(), refusal.getMessage().contains("full")), List.of(1L, false, true));
  }

  void testRepeatsShareOneBudget() throws Exception {
    var fake = new Fake();
    fake.handlers.put("Stat", call -> overloaded(call, "0"));
    var client = fake.connect();
    long began = System.nanoTime();
    for (int i = 0; i < 100; i++) {
      Threads.start(() -> client.stat("/"));
    }
    eventually(() -> fake.count("Stat") >= 350);
    equal(System.nanoTime() - began > 1_900_000_000L, true); // 100 first attempts, a burst of 50, and 100 a second
    client.close();
  }

  void testOpenIsNotRepeatedWithoutAMaster() throws Exception {
    var fake = new Fake();
    fake.handlers.put("readyz", call -> answer(call, 503, "no master"));
    fake.handlers.put("Open", call -> {
      Thread.sleep(5000);
      fake.open(call);
    });
    fake.connect();
    equal(fake.count("Open"), 1L);
  }

  void testSessionOfAnOpenThatWasOvertakenIsClosed() throws Exception {
    var fake = new Fake();
    var connected = new CountDownLatch(1);
    var opens = new AtomicInteger();
    fake.handlers.put("Open", call -> {
      if (opens.getAndIncrement() == 0) {
        connected.await();
      }
      fake.open(call);
    });
    long kept = fake.connect().session().id();
    connected.countDown();
    eventually(() -> fake.count("Close") > 0 && fake.count("Close") == opens.get() - 1);
    equal(fake.calls.stream().anyMatch(call -> call.matches("Close .*\"" + kept + "\".*")), false);
  }

  void testSessionWaitsOnOnlyForAServerThatIsOverloaded() throws Exception {
    for (boolean isOverloaded : new boolean[] {true, false}) {
      var fake = new Fake();
      fake.lease = "{\"renew\": \"0.2s\", \"safe\": \"0.5s\", \"giveUp\": \"4s\", \"granted\": \"0.5s\"}";
      fake.handlers.put("KeepAlive", call -> answer(call, 503, "{\"code\": \"unavailable\"}", "Bastion-Error", isOverloaded ? "OVERLOADED" : "UNAVAILABLE"));
      long began = System.nanoTime();
      var session = fake.connect().session();
      if (!isOverloaded) {
        Thread.sleep(4000);
        equal(session.lease().state(), State.EXPIRED);
      }
      eventually(() -> session.lease().state() == State.EXPIRED);
      equal(!isOverloaded || System.nanoTime() - began > 6_000_000_000L, true);
    }
  }

  void testSessionWaitsOnForAServerThatTakesConnectionsAgain() throws Exception {
    var fake = new Fake();
    fake.lease = "{\"renew\": \"0.2s\", \"safe\": \"0.5s\", \"giveUp\": \"6s\", \"granted\": \"0.5s\"}";
    var session = fake.connect().session();
    var address = fake.server.getAddress();
    fake.server.stop(0);
    Thread.sleep(2000);
    try (var crowded = new ServerSocket(address.getPort(), 500, address.getAddress())) {
      long back = System.nanoTime();
      crowded.accept();
      eventually(() -> session.lease().state() == State.EXPIRED);
      equal(System.nanoTime() - back > 5_000_000_000L, true);
    }
  }

  void testHighestRevisionIsSentAndItsLossRefusesReadsToo() throws Exception {
    var fake = new Fake();
    fake.handlers.put("Commit", call -> answer(call, 200, "{}", "Bastion-Seen", "77"));
    fake.handlers.put("KeepAlive", call -> {
      boolean isLost = "77".equals(call.getRequestHeaders().getFirst("Bastion-Seen"));
      answer(call, isLost ? 400 : 200, isLost ? "{\"message\": \"gone back\"}" : fake.lease, "Bastion-Seen", isLost ? "lost" : "5");
    });
    var client = fake.connect();
    client.write("/f", "");
    eventually(() -> {
      try {
        return client.stat("/f") == null;
      } catch (BastionException e) {
        return e.kind() == Kind.INVALID && e.getMessage().contains("gone back");
      }
    });
  }

  void testMemberAndCandidateOutlastARefusedSession() throws Exception {
    var fake = new Fake();
    var client = fake.connect();
    var member = new Group(client, "/group").join("a:1");
    fake.handlers.put("Open", call -> answer(call, 403, "not you"));
    client.session().end(State.EXPIRED);
    eventually(() -> fake.count("Open") > 1);
    fails(Kind.PERMISSION, client::session);
    fake.handlers.put("Acquire", call -> Thread.sleep(LONG.toMillis()));
    Threads.start(() -> {
      new Election(client, "/election").lead("", hold -> {});
      return null;
    });
    Thread.sleep(500);
    fake.handlers.remove("Open");
    eventually(() -> member.isJoined() && fake.count("Acquire") > 0);
  }
}
