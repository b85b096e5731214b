package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.LeaseTimer.Moment;
import java.security.cert.CertificateException;
import java.util.Set;
import javax.net.ssl.SSLException;

/**
 * What an attempt at one server came to. It has a reply or an error, unless it answers a greeting.
 *
 * @param cellId of the server, if it said
 * @param retryAfter in nanoseconds, if it said
 */
record Outcome(Server server, Verdict verdict, Moment sent, String cellId, Json reply, BastionException error, long retryAfter) {
  enum Verdict {
    /** The cell has answered, perhaps with an error. */
    ANSWERED,
    /** This server may answer later. */
    FAILED,
    /** Likewise, but it is alive, and has done nothing for want of room or time. */
    OVERLOADED,
    /** This server will not serve us, or we do not trust it. */
    REFUSED
  }

  static final String CELL_ID = "bastion-cell-id";

  /** Has the highest revision seen, in a request and in its response. */
  static final String SEEN = "bastion-seen";

  private static final String NO_CELL = "0".repeat(16);
  private static final Set<Integer> REFUSALS = Set.of(400, 401, 403, 404, 405, 415, 421);
  private static final long MAX_RETRY_AFTER_MS = 60_000;

  /** Judges an exchange that has ended, and tells the client what it shows of the cell. */
  static Outcome of(Servers servers, Exchange exchange) {
    if (exchange.response() == null) {
      return ofFailure(servers, exchange.server, exchange.failure());
    }
    try {
      return ofResponse(servers, exchange);
    } catch (IllegalArgumentException | ClassCastException e) {
      return failure(exchange.server, Verdict.FAILED, Kind.UNAVAILABLE, "its answer cannot be read: " + e);
    }
  }

  /** Judges the failure of a connection. */
  static Outcome ofFailure(Servers servers, Server server, Throwable e) {
    String ownFault = server.isSecure ? servers.trust.ownFault() : null;
    if (isAboutCertificates(e)) {
      return failure(server, Verdict.REFUSED, Kind.PERMISSION, ownFault == null ? e.toString() : ownFault + " (" + e + ")");
    }
    if (e instanceof SSLException && String.valueOf(e.getMessage()).contains("alert: internal_error")) {
      return failure(server, Verdict.OVERLOADED, Kind.UNAVAILABLE, "it is crowded, and has no time for a handshake");
    }
    return failure(server, Verdict.FAILED, Kind.UNAVAILABLE, ownFault == null ? e.toString() : e + "; also, " + ownFault);
  }

  private static boolean isAboutCertificates(Throwable e) {
    boolean isAlert = e instanceof SSLException && String.valueOf(e.getMessage()).matches(".*(certificate|unknown_ca|plaintext connection).*");
    return isAlert || e instanceof CertificateException || e.getCause() != null && isAboutCertificates(e.getCause());
  }

  private static Outcome ofResponse(Servers servers, Exchange exchange) {
    var server = exchange.server;
    var response = exchange.response();
    if (servers.lookout.hasLeftOurCell(response)) {
      servers.lookout.suspect(server);
    }
    String id = response.headers().get(CELL_ID);
    if (NO_CELL.equals(id)) {
      return failure(server, Verdict.FAILED, Kind.UNAVAILABLE, "it cannot say of which cell it is");
    }
    if (id != null && servers.cellId() != null && !id.equals(servers.cellId())) { // a restored cell accepts its original's id
      servers.lookout.suspect(server);
      var error = new BastionException(Kind.INVALID, server + ": it is of cell " + id + ", and not of " + servers.cellId() + "; after a restore, connect again");
      return new Outcome(server, Verdict.REFUSED, exchange.sent, id, null, error, 0);
    }
    boolean isGreeting = exchange.request.body() == null;
    if (isGreeting && id != null) {
      return new Outcome(server, Verdict.ANSWERED, exchange.sent, id, null, null, 0);
    }
    // An earlier release gives no id, and might be of a restored cell. A request can be refused before it gets one.
    boolean isOfCell = response.status() == (isGreeting ? 405 : 200) || response.headers().containsKey("bastion-error");
    if (id == null && isOfCell) {
      return failure(server, Verdict.REFUSED, Kind.INVALID, "it does not say of which cell it is; upgrade it, or call through an agent");
    }
    String seen = response.headers().getOrDefault(SEEN, "0");
    if (seen.equals("lost")) {
      var refusal = failure(server, Verdict.REFUSED, Kind.INVALID, errorIn(response).text("message"));
      servers.wentBack = refusal.error();
      return refusal;
    }
    if (id != null) {
      servers.noteSeen(Long.parseLong(seen));
    }
    if (response.status() == 200 && !isGreeting) {
      return new Outcome(server, Verdict.ANSWERED, exchange.sent, id, Json.parse(new String(response.body(), UTF_8)), null, 0);
    }
    return ofError(exchange, id);
  }

  private static Outcome ofError(Exchange exchange, String id) {
    var server = exchange.server;
    var response = exchange.response();
    var error = errorIn(response);
    String name = response.headers().getOrDefault("bastion-error", "");
    String code = error.text("code");
    String message = error.text("message");
    Kind kind = kindOf(name, code);
    boolean inDoubt = kind == Kind.UNKNOWN_OUTCOME || response.headers().containsKey("bastion-outcome");
    if (kind != null && !code.equals("unavailable")) {
      return new Outcome(server, Verdict.ANSWERED, exchange.sent, id, null, new BastionException(kind, message, null, inDoubt), 0);
    }
    int status = response.status();
    if (REFUSALS.contains(status)) {
      return failure(server, Verdict.REFUSED, status == 401 || status == 403 ? Kind.PERMISSION : Kind.INVALID, message);
    }
    var verdict = name.equals("OVERLOADED") && !inDoubt ? Verdict.OVERLOADED : Verdict.FAILED;
    return new Outcome(server, verdict, null, null, null, new BastionException(Kind.UNAVAILABLE, server + ": " + message), retryAfter(response));
  }

  private static Json errorIn(Exchange.Response response) {
    String body = new String(response.body(), UTF_8);
    return body.startsWith("{") ? Json.parse(body) : new Json().with("message", body.strip());
  }

  private static long retryAfter(Exchange.Response response) {
    String millis = response.headers().getOrDefault("grpc-retry-pushback-ms", response.headers().get("retry-after") + "000");
    return millis.matches("[0-9]{1,12}") ? Math.min(Long.parseLong(millis), MAX_RETRY_AFTER_MS) * 1_000_000 : 0;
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

  static Outcome failure(Server server, Verdict verdict, Kind kind, String message) {
    return new Outcome(server, verdict, null, null, null, new BastionException(kind, server + ": " + message), 0);
  }
}
