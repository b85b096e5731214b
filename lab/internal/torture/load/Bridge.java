package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Makes calls of the Java library for bridge.go, each on a thread. Calls and replies are lines of JSON.
 * It is in the library's package for its JSON and its threads, and otherwise uses only what is public.
 */
final class Bridge {
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();
  private static final Logger LOG = Logger.getLogger("bastion");
  private static final Map<Long, Object> OBJECTS = new ConcurrentHashMap<>(); // by the ID of the call that made each

  /** Torture's client is one session, so it is closed when that has ended. */
  private record Caller(Client client, Session session) {}

  private final Json call;
  private final Object object;
  private final Duration timeout;

  private Bridge(String line) {
    call = Json.parse(line);
    object = OBJECTS.get(call.unsigned("Object"));
    timeout = call.text("Timeout").isEmpty() ? FOREVER : Duration.ofNanos((long) (Double.parseDouble(call.text("Timeout")) * 1e9));
  }

  public static void main(String[] args) throws IOException {
    LOG.setLevel(Level.SEVERE); // jeopardy is no news here
    var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    lines.lines().forEach(line -> Threads.start(() -> new Bridge(line).run()));
    Runtime.getRuntime().halt(0); // without waiting for the calls that were abandoned
  }

  private Void run() throws IOException {
    var reply = new Json().with("ID", number(call.unsigned("ID"))).with("Result", new Json());
    try {
      reply.with("Result", dispatch());
    } catch (BastionException e) {
      reply.with("Error", nameOf(e)).with("Message", e.getMessage()).with("Result", call.text("Function").equals("commit") ? 0 : null);
    } catch (Exception e) {
      reply.with("Error", e.getClass().getName()).with("Message", e.toString());
    }
    synchronized (System.out) {
      System.out.write((reply + "\n").getBytes(UTF_8));
      System.out.flush();
    }
    return null;
  }

  private static String nameOf(BastionException e) {
    String name = e.kind() == Kind.PERMISSION ? "PermissionDenied" : "";
    for (String word : name.isEmpty() ? e.kind().name().split("_") : new String[0]) {
      name += word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT);
    }
    if (!e.outcomeUnknown() || e.kind() == Kind.UNKNOWN_OUTCOME) {
      return name;
    }
    return (e.kind() == Kind.UNAVAILABLE ? "Claim" : name) + "InDoubt";
  }

  private Object dispatch() throws InterruptedException {
    switch (call.text("Function")) {
      case "ping" -> {}
      case "connect" -> { return connect(call.object("Argument")); }
      case "status" -> { return status(session().lease()); }
      case "await_change" -> session().awaitChange(new Lease(null, null, null, call.unsigned("Argument"), 0));
      case "await_end" -> awaitEnd();
      case "close" -> close();
      case "crash" -> client().shutdown(Duration.ZERO);
      case "check" -> client().check(Sequencer.parse(call.text("Argument")));
      case "read" -> { return read(call.list("Argument", String.class)); }
      case "commit" -> { return commit(call.list("Argument", Json.class)); }
      case "acquire" -> { return acquire(call.object("Argument")); }
      case "hold" -> ((Lock) object).check();
      case "release" -> release((Lock) object);
      case "watch" -> { return watch(call.list("Argument", String.class)); }
      case "next_event" -> { return nextEvent((Watch<?>) object); }
      default -> throw new UnsupportedOperationException(call.text("Function"));
    }
    return null;
  }

  private static BigInteger number(long unsigned) {
    return new BigInteger(Long.toUnsignedString(unsigned));
  }

  private Client client() {
    return ((Caller) object).client().withTimeout(timeout);
  }

  private Session session() {
    return ((Caller) object).session();
  }

  private Json keep(Object made) {
    OBJECTS.put(call.unsigned("ID"), made);
    return new Json().with("Object", number(call.unsigned("ID")));
  }

  private Json connect(Json settings) throws InterruptedException {
    var builder = Client.builder(settings.text("Cell")).lease(Duration.ofNanos(settings.unsigned("Lease"))).timeout(Duration.ofSeconds(30));
    if (!settings.text("Agent").isEmpty()) {
      builder.agent(settings.text("Agent"));
    }
    var client = builder.connect();
    var session = client.session();
    return keep(new Caller(client, session)).with("Session", number(session.id()));
  }

  private static Json status(Lease lease) {
    return new Json().with("State", lease.state().name().toLowerCase(Locale.ROOT)).with("Left", number(lease.left().toNanos()))
        .with("Granted", number(lease.granted().toNanos())).with("Serial", number(lease.serial()));
  }

  private void awaitEnd() throws InterruptedException {
    var lease = session().lease();
    while (!lease.state().isFinal()) {
      lease = session().awaitChange(lease);
    }
    close();
  }

  /** The cell is told nothing of a session that has crashed or expired, since the record has no close for it. */
  private void close() throws InterruptedException {
    if (session().lease().state().isFinal()) {
      Threads.closing(() -> client().shutdown(Duration.ZERO));
    } else {
      client().shutdown(timeout);
    }
  }

  private Json read(List<String> kindAndPath) throws InterruptedException {
    String path = kindAndPath.get(1);
    return switch (kindAndPath.get(0)) {
      case "list" -> {
        var listing = client().list(path);
        yield new Json().with("Revision", number(listing.version())).with("Names", String.join("", listing.names()));
      }
      case "stat" -> describe(client().stat(path));
      default -> describe(client().read(path));
    };
  }

  private static Json describe(Stat stat) {
    return new Json().with("Revision", number(stat.generation())).with("Instance", number(stat.instance())).with("Sum", number(stat.checksum()));
  }

  private static Json describe(Node file) {
    return describe(file.stat()).with("Data", file.bytes());
  }

  private BigInteger commit(List<Json> steps) throws InterruptedException {
    var ops = new ArrayList<Op>();
    for (var step : steps) {
      String path = step.text("Path");
      var op = switch (step.text("Verb")) {
        case "write" -> Op.write(path, step.bytes("Data"));
        case "delete" -> Op.delete(path);
        case "mkdir" -> Op.mkdir(path);
        default -> Op.create(path, step.bytes("Data"));
      };
      op = step.flag("Parents") ? op.parents() : op;
      op = step.flag("Ephemeral") ? op.ephemeral() : op;
      op = step.text("IfGeneration").isEmpty() ? op : op.ifGeneration(step.unsigned("IfGeneration"));
      ops.add(step.text("IfHeld").isEmpty() ? op : op.ifHeld(Sequencer.parse(step.text("IfHeld"))));
    }
    return number(session().commit(timeout, ops.toArray(Op[]::new)).revision());
  }

  private Json acquire(Json request) throws InterruptedException {
    var options = (request.flag("Shared") ? LockOptions.SHARED : LockOptions.EXCLUSIVE).lockDelay(Duration.ofNanos(request.unsigned("Delay"))).timeout(timeout);
    var lock = session().lock(request.text("Path"), request.flag("Wait") ? options : options.noWait());
    return keep(lock).with("Grant", lock.sequencer().toString());
  }

  private void release(Lock lock) throws InterruptedException {
    OBJECTS.remove(call.unsigned("Object"));
    lock.release();
  }

  private Json watch(List<String> kindAndPath) {
    return keep(kindAndPath.get(0).equals("list_event") ? client().watchChildren(kindAndPath.get(1)) : client().watch(kindAndPath.get(1)));
  }

  private static Json nextEvent(Watch<?> watch) throws InterruptedException {
    while (true) {
      try {
        var state = watch.next();
        if (state instanceof Optional<?> found && found.orElse(null) instanceof Node file) {
          return new Json().with("Version", number(Math.max(file.stat().generation(), file.stat().aclGeneration()))).with("File", describe(file));
        }
        return new Json().with("Version", number(state instanceof Listing listing ? listing.version() : 0));
      } catch (BastionException e) {
        if (e.kind() != Kind.JEOPARDY && e.kind() != Kind.UNAVAILABLE) {
          throw e;
        }
      }
    }
  }
}
