package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** HTTP/1.1, for a load balancer that speaks nothing later. A connection has one exchange at a time, and cannot be pinged. */
final class Http1 implements Protocol {
  private final Pipe pipe;
  private Exchange exchange;
  private boolean isSent;
  private boolean spent;

  Http1(Pipe pipe) {
    this.pipe = pipe;
  }

  @Override
  public void start(Exchange next) {
    exchange = next;
    isSent = false;
  }

  @Override
  public void cancel(Exchange cancelled) {
    exchange = null;
    spent = true;
  }

  @Override
  public void send() {
    if (exchange == null || isSent || !exchange.transmit()) {
      return;
    }
    isSent = true;
    var request = exchange.request;
    byte[] body = request.body() == null ? new byte[0] : request.body();
    var head = new StringBuilder(request.body() == null ? "GET " : "POST ").append(request.path()).append(" HTTP/1.1\r\n");
    head.append("Host: ").append(exchange.server.authority()).append("\r\nContent-Length: ").append(body.length).append("\r\n");
    request.headers().forEach((name, value) -> head.append(name).append(": ").append(value).append("\r\n"));
    pipe.out(head.length() + 2 + body.length).put(head.append("\r\n").toString().getBytes(ISO_8859_1)).put(body);
  }

  @Override
  public void receive(ByteBuffer in, boolean isLast) throws IOException {
    if (in.hasRemaining() && exchange == null || in.remaining() > Exchange.MAX_RESPONSE) {
      throw new IOException("it has sent more than was asked for");
    }
    var rest = in.duplicate(); // nothing is taken until all has come
    String status = line(rest);
    if (status != null && !status.matches("HTTP/1\\.[01] [0-9]{3}( .*)?")) {
      throw new IOException("it does not speak HTTP; give the server's --http address");
    }
    var headers = status == null ? null : headers(rest);
    byte[] body = headers == null ? null : body(rest, headers, isLast);
    if (body != null) {
      in.position(rest.position());
      spent |= isLast || status.startsWith("HTTP/1.0") || "close".equalsIgnoreCase(headers.get("connection"));
      exchange.answer(new Exchange.Response(Integer.parseInt(status.substring(9, 12)), headers, body));
      exchange = null;
    }
  }

  // Each of these returns null if what it reads has not all come.

  private static String line(ByteBuffer in) {
    for (int end = in.position(); end < in.limit(); end++) {
      if (in.get(end) == '\n') {
        return new String(bytes(in, end + 1 - in.position()), ISO_8859_1).strip();
      }
    }
    return null;
  }

  private static byte[] bytes(ByteBuffer in, int length) {
    if (length > in.remaining()) {
      return null;
    }
    var bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  private static Map<String, String> headers(ByteBuffer in) {
    var headers = new HashMap<String, String>();
    for (String line = line(in); line != null; line = line(in)) {
      if (line.isEmpty()) {
        return headers;
      }
      String[] parts = line.split(":", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[parts.length - 1].strip());
    }
    return null;
  }

  private static byte[] body(ByteBuffer in, Map<String, String> headers, boolean isLast) {
    if (headers.containsKey("transfer-encoding")) {
      return chunks(in);
    }
    if (headers.containsKey("content-length")) {
      return bytes(in, Integer.parseInt(headers.get("content-length")));
    }
    return isLast ? bytes(in, in.remaining()) : null;
  }

  private static byte[] chunks(ByteBuffer in) {
    var body = new ByteArrayOutputStream();
    for (String size = line(in); size != null; size = line(in)) {
      byte[] chunk = bytes(in, Integer.parseInt(size.split(";")[0], 16));
      if (chunk == null || headers(in) == null) { // only the last has any, as trailers
        return null;
      }
      if (chunk.length == 0) {
        return body.toByteArray();
      }
      body.writeBytes(chunk);
    }
    return null;
  }

  @Override
  public boolean ping() {
    return false;
  }

  @Override
  public boolean isEstablished() {
    return true;
  }

  @Override
  public boolean isSpent() {
    return spent;
  }

  @Override
  public boolean isIdle() {
    return exchange == null;
  }

  @Override
  public List<Exchange> exchanges() {
    return exchange == null ? List.of() : List.of(exchange);
  }
}
