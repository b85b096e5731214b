package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.LeaseTimer.Moment;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLException;

/** The addresses of a cell, and what one attempt at one of them comes to. {@link Call} chooses among them. */
final class Servers {
  enum Verdict {
    /** The cell has answered, perhaps with an error. */
    ANSWERED,
    /** This server may answer later. */
    FAILED,
    /** This server will not serve us, or we do not trust it. */
    REFUSED
  }

  /** What an attempt came to. It has a reply or an error. */
  record Outcome(int server, Verdict verdict, Moment sent, String cellId, Json reply, BastionException error) {}

  /** In place of a method, asks only which cell a server is of. */
  static final String GREETING = "a greeting";

  private static final String NO_CELL = "0".repeat(16);
  private static final Set<Integer> REFUSALS = Set.of(400, 401, 403, 404, 405, 415, 421);

  private final List<String> bases = new ArrayList<>();
  final String named; // by the application, or null
  final boolean hasAgent; // which is then server 0
  final Http http;

  /** The server that answered last. */
  volatile int preferred;

  private volatile String cellId; // of our first session's cell, to which we keep (P13)

  Servers(String cell, String agent, Http http, boolean secure) {
    int at = cell.indexOf('@');
    this.named = at < 0 ? null : cell.substring(0, at).strip();
    this.http = http;
    if (named != null && !named.matches("[!-~]+")) {
      throw new BastionException(Kind.INVALID, "give the cell's name or id before the @ in \"" + cell + "\"");
    }
    for (String address : cell.substring(at + 1).split("[,\\s]+")) {
      if (!address.isEmpty()) {
        bases.add(base(secure ? "https" : "http", address));
      }
    }
    Collections.shuffle(bases); // so that a fleet spreads itself
    hasAgent = agent != null;
    if (hasAgent) {
      bases.add(0, base("http", agent));
    }
    if (bases.isEmpty()) {
      throw new BastionException(Kind.INVALID, "give the --http addresses of some replicas or proxies, as HOST:PORT,HOST:PORT");
    }
  }

  private static String base(String scheme, String address) {
    try {
      var uri = URI.create(scheme + "://" + address);
      if (address.equals(uri.getHost() + ":" + uri.getPort()) && uri.getPort() > 0 && uri.getPort() < 1 << 16) {
        return uri.toString();
      }
    } catch (IllegalArgumentException e) {
      // It gets the same advice.
    }
    throw new BastionException(Kind.INVALID, "\"" + address + "\" is not HOST:PORT");
  }

  int count() {
    return bases.size();
  }

  void keepTo(String id) {
    if (cellId == null) {
      cellId = id;
    }
  }

  String address(int server) {
    return bases.get(server);
  }

  Outcome attempt(int server, String method, byte[] body) throws InterruptedException {
    String wanted = cellId == null ? named : cellId;
    if (method.equals(GREETING)) {
      return greet(server, wanted);
    }
    return send(server, wanted, request(server, method).header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  /** Is answered by any server of a cell that has this name or id, or of any cell if it is null. It needs no master. */
  Outcome greet(int server, String wanted) throws InterruptedException {
    return send(server, wanted, request(server, "Open").GET()); // which opens nothing
  }

  private HttpRequest.Builder request(int server, String method) {
    return HttpRequest.newBuilder(URI.create(bases.get(server) + "/bastion.v1.Bastion/" + method));
  }

  private Outcome send(int server, String wanted, HttpRequest.Builder request) throws InterruptedException {
    if (wanted != null) {
      request.header("Bastion-Cell", wanted);
    }
    var sent = Moment.read();
    try {
      return judge(server, sent, http.send(request.build()));
    } catch (IOException | RuntimeException e) {
      boolean untrusted = isAboutCertificates(e);
      return failure(server, untrusted ? Verdict.REFUSED : Verdict.FAILED, untrusted ? Kind.PERMISSION : Kind.UNAVAILABLE, e.toString());
    }
  }

  private static boolean isAboutCertificates(Throwable e) {
    boolean isAlert = e instanceof SSLException && String.valueOf(e.getMessage()).matches(".*(certificate|unknown_ca|plaintext connection).*");
    return isAlert || e instanceof CertificateException || e.getCause() != null && isAboutCertificates(e.getCause());
  }

  private Outcome judge(int server, Moment sent, HttpResponse<byte[]> response) {
    var headers = response.headers();
    String body = new String(response.body(), UTF_8);
    String id = headers.firstValue("Bastion-Cell-Id").orElse(null);
    if (NO_CELL.equals(id)) {
      return failure(server, Verdict.FAILED, Kind.UNAVAILABLE, "it cannot say of which cell it is");
    }
    if (id != null && cellId != null && !id.equals(cellId)) { // a restored cell accepts its original's id
      return failure(server, Verdict.REFUSED, Kind.INVALID, "it is of cell " + id + ", and not of " + cellId + "; after a restore, connect again");
    }
    boolean isGreeting = response.request().method().equals("GET");
    if (isGreeting && id != null) {
      return new Outcome(server, Verdict.ANSWERED, sent, id, null, null);
    }
    // An earlier release gives no id, and might be of a restored cell. A request can be refused before it gets one.
    boolean isOfCell = response.statusCode() == (isGreeting ? 405 : 200) || headers.firstValue("Bastion-Error").isPresent();
    if (id == null && isOfCell) {
      return failure(server, Verdict.REFUSED, Kind.INVALID, "it does not say of which cell it is; upgrade it, or call through an agent");
    }
    if (response.statusCode() == 200 && !isGreeting) {
      return new Outcome(server, Verdict.ANSWERED, sent, id, Json.parse(body), null);
    }
    var error = body.startsWith("{") ? Json.parse(body) : new Json().with("message", body.strip());
    String code = error.text("code");
    String message = error.text("message");
    Kind kind = kindOf(headers.firstValue("Bastion-Error").orElse(""), code);
    if (kind != null && !code.equals("unavailable")) {
      boolean inDoubt = kind == Kind.UNKNOWN_OUTCOME || headers.firstValue("Bastion-Outcome").isPresent();
      return new Outcome(server, Verdict.ANSWERED, sent, id, null, new BastionException(kind, message, null, inDoubt));
    }
    int status = response.statusCode();
    if (REFUSALS.contains(status)) {
      return failure(server, Verdict.REFUSED, status == 401 || status == 403 ? Kind.PERMISSION : Kind.INVALID, message);
    }
    return failure(server, Verdict.FAILED, Kind.UNAVAILABLE, message);
  }

  /** Returns null if the error is not the cell's answer. */
  private static Kind kindOf(String name, String code) {
    for (var kind : Kind.values()) {
      if (kind.name().equals(name)) {
        return kind;
      }
    }
    return switch (code) { // a request that could not be decoded
      case "invalid_argument" -> Kind.INVALID;
      case "resource_exhausted" -> Kind.TOO_LARGE;
      default -> null;
    };
  }

  private Outcome failure(int server, Verdict verdict, Kind kind, String message) {
    return new Outcome(server, verdict, null, null, null, new BastionException(kind, bases.get(server) + ": " + message));
  }
}
