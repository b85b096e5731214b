package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** As much of HTTP/2 (RFC 9113) as a client of the cell needs. No request is sent until the server has shown that it speaks this. */
final class Http2 implements Protocol {
  /** What answers is not a server of HTTP/2. It has been sent no request. */
  static final class NotSpoken extends IOException {
    private static final long serialVersionUID = 1;
  }

  // These are under a server's own bounds, so that a crowd of calls waits here, and is neither refused nor hung up on.
  private static final int MAX_SHORT_STREAMS = 480;
  private static final int MAX_BODY_BYTES = 4 << 20;

  private static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII);
  private static final int FRAME_HEADER = 9;
  private static final int MAX_FRAME = 16 << 10;
  private static final int MAX_HEADER_BLOCK = 64 << 10;
  private static final int FIRST_WINDOW = 65_535;
  private static final int OUR_WINDOW = 1 << 30; // more than any response
  private static final int LAST_STREAM = 1 << 30;

  // Types of frame.
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RST_STREAM = 3;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int GOAWAY = 7;
  private static final int WINDOW_UPDATE = 8;
  private static final int CONTINUATION = 9;

  // Flags.
  private static final int ACK = 1;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;
  private static final int PADDED = 8;
  private static final int PRIORITY = 32;

  // Settings.
  private static final short HEADER_TABLE_SIZE = 1;
  private static final short ENABLE_PUSH = 2;
  private static final short MAX_CONCURRENT_STREAMS = 3;
  private static final short INITIAL_WINDOW_SIZE = 4;

  private static final int CANCEL = 8;

  private static final class Stream {
    int id;
    Exchange exchange;
    ByteBuffer unsent;
    long window; // beyond the initial one
    Map<String, String> headers;
    final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  }

  private final Pipe pipe;
  private final Set<Exchange> queuedShort = new LinkedHashSet<>();
  private final Set<Exchange> queuedWaiting = new LinkedHashSet<>();
  private final Map<Integer, Stream> streams = new HashMap<>();
  private final Map<Exchange, Stream> streamOf = new HashMap<>();
  private final Deque<Stream> sending = new ArrayDeque<>(); // a frame each, in turn
  private final ByteArrayOutputStream headerBlock = new ByteArrayOutputStream();

  private boolean established;
  private boolean spent;
  private boolean headersEndStream;
  private int nextId = 1;
  private int shortStreams;
  private int bodyBytes; // of the requests that have streams
  private long maxStreams = Long.MAX_VALUE;
  private long initialWindow = FIRST_WINDOW;
  private long window = FIRST_WINDOW;
  private int received; // since the last WINDOW_UPDATE

  Http2(Pipe pipe) {
    this.pipe = pipe;
    pipe.out(PREFACE.length).put(PREFACE);
    frame(SETTINGS, 0, 0, 18).putShort(HEADER_TABLE_SIZE).putInt(0).putShort(ENABLE_PUSH).putInt(0).putShort(INITIAL_WINDOW_SIZE).putInt(OUR_WINDOW);
    frame(WINDOW_UPDATE, 0, 0, 4).putInt(OUR_WINDOW - FIRST_WINDOW);
  }

  /** Begins a frame, whose payload the caller must add. */
  private ByteBuffer frame(int type, int flags, int stream, int length) {
    return pipe.out(FRAME_HEADER + length).putInt(length << 8 | type).put((byte) flags).putInt(stream);
  }

  @Override
  public void start(Exchange exchange) {
    (exchange.request.waits() ? queuedWaiting : queuedShort).add(exchange);
  }

  @Override
  public void cancel(Exchange exchange) {
    queuedShort.remove(exchange);
    queuedWaiting.remove(exchange);
    var stream = streamOf.get(exchange);
    if (stream != null) {
      frame(RST_STREAM, 0, stream.id, 4).putInt(CANCEL);
      forget(stream);
    }
  }

  private void forget(Stream stream) {
    streams.remove(stream.id);
    streamOf.remove(stream.exchange);
    sending.remove(stream);
    if (!stream.exchange.request.waits()) {
      shortStreams--;
      bodyBytes -= stream.unsent.capacity();
    }
  }

  @Override
  public void send() {
    while (mayOpen(queuedShort) && shortStreams < MAX_SHORT_STREAMS && bodyBytes < MAX_BODY_BYTES) {
      openFirst(queuedShort);
    }
    while (mayOpen(queuedWaiting)) {
      openFirst(queuedWaiting);
    }
    for (int blocked = 0; blocked < sending.size() && window > 0; ) {
      var stream = sending.remove();
      blocked = sendData(stream) ? 0 : blocked + 1;
      if (stream.unsent.hasRemaining()) {
        sending.add(stream);
      }
    }
    if (spent) {
      for (var queued : List.of(queuedShort, queuedWaiting)) {
        queued.forEach(exchange -> exchange.fail(new IOException("its connection is closing")));
        queued.clear();
      }
    }
  }

  private boolean mayOpen(Set<Exchange> queued) {
    return established && !spent && !queued.isEmpty() && streams.size() < maxStreams;
  }

  private void openFirst(Set<Exchange> queued) {
    var exchange = queued.iterator().next();
    if (exchange.transmit()) {
      open(exchange);
    }
    queued.remove(exchange);
  }

  private void open(Exchange exchange) {
    var request = exchange.request;
    var stream = new Stream();
    stream.id = nextId;
    stream.exchange = exchange;
    stream.unsent = ByteBuffer.wrap(request.body() == null ? new byte[0] : request.body());
    nextId += 2;
    spent |= nextId > LAST_STREAM;
    streams.put(stream.id, stream);
    streamOf.put(exchange, stream);
    if (!request.waits()) {
      shortStreams++;
      bodyBytes += stream.unsent.capacity();
    }
    var block = new ByteArrayOutputStream();
    Hpack.encode(block, ":method", request.body() == null ? "GET" : "POST");
    Hpack.encode(block, ":scheme", exchange.server.isSecure ? "https" : "http");
    Hpack.encode(block, ":authority", exchange.server.authority());
    Hpack.encode(block, ":path", request.path());
    request.headers().forEach((name, value) -> Hpack.encode(block, name, value));
    frame(HEADERS, END_HEADERS | (stream.unsent.hasRemaining() ? 0 : END_STREAM), stream.id, block.size()).put(block.toByteArray());
    if (stream.unsent.hasRemaining()) {
      sending.add(stream);
    }
  }

  /** Returns false if the stream's window is shut. */
  private boolean sendData(Stream stream) {
    var unsent = stream.unsent;
    int length = (int) Math.min(Math.min(unsent.remaining(), MAX_FRAME), Math.min(window, initialWindow + stream.window));
    if (length <= 0) {
      return false;
    }
    frame(DATA, length == unsent.remaining() ? END_STREAM : 0, stream.id, length).put(unsent.array(), unsent.position(), length);
    unsent.position(unsent.position() + length);
    window -= length;
    stream.window -= length;
    return true;
  }

  @Override
  public boolean ping() {
    frame(PING, 0, 0, 8).putLong(0);
    return true;
  }

  @Override
  public void receive(ByteBuffer in, boolean isLast) throws IOException {
    while (in.remaining() >= FRAME_HEADER) {
      int start = in.position();
      int length = in.getInt(start) >>> 8;
      int type = in.get(start + 3);
      if (!established && (type != SETTINGS || length > MAX_FRAME)) {
        throw new NotSpoken();
      }
      if (length > MAX_FRAME) {
        throw new IOException("it has sent a frame that is too long");
      }
      if (in.remaining() < FRAME_HEADER + length) {
        return;
      }
      in.position(start + FRAME_HEADER + length);
      take(type, in.get(start + 4), in.getInt(start + 5) & Integer.MAX_VALUE, in.slice(start + FRAME_HEADER, length));
    }
  }

  private void take(int type, int flags, int id, ByteBuffer payload) throws IOException {
    var stream = streams.get(id); // null if we have cancelled it
    switch (type) {
      case DATA -> takeData(stream, flags, payload);
      case HEADERS -> {
        headersEndStream = (flags & END_STREAM) != 0;
        unpad(flags, payload);
        takeHeaders(stream, flags, payload.position(payload.position() + ((flags & PRIORITY) != 0 ? 5 : 0)));
      }
      case CONTINUATION -> takeHeaders(stream, flags, payload);
      case RST_STREAM -> fail(stream, "it has broken off the call, with code " + payload.getInt());
      case SETTINGS -> takeSettings(flags, payload);
      case PING -> {
        if ((flags & ACK) == 0) {
          frame(PING, ACK, 0, 8).putLong(payload.getLong());
        }
      }
      case GOAWAY -> {
        spent = true;
        int last = payload.getInt() & Integer.MAX_VALUE;
        streams.values().stream().filter(later -> later.id > last).toList().forEach(later -> fail(later, "it is stopping"));
      }
      case WINDOW_UPDATE -> {
        int more = payload.getInt() & Integer.MAX_VALUE;
        if (id == 0) {
          window += more;
        } else if (stream != null) {
          stream.window += more;
        }
      }
      default -> { } // the protocol lets a client ignore the rest
    }
  }

  private static void unpad(int flags, ByteBuffer payload) {
    if ((flags & PADDED) != 0) {
      payload.limit(payload.limit() - Byte.toUnsignedInt(payload.get()));
    }
  }

  private void takeSettings(int flags, ByteBuffer payload) {
    while (payload.hasRemaining()) {
      short name = payload.getShort();
      long value = Integer.toUnsignedLong(payload.getInt());
      maxStreams = name == MAX_CONCURRENT_STREAMS ? value : maxStreams;
      initialWindow = name == INITIAL_WINDOW_SIZE ? value : initialWindow;
    }
    if ((flags & ACK) == 0) {
      established = true;
      frame(SETTINGS, ACK, 0, 0);
    }
  }

  private void takeHeaders(Stream stream, int flags, ByteBuffer payload) throws IOException {
    append(headerBlock, payload, MAX_HEADER_BLOCK);
    if ((flags & END_HEADERS) == 0) {
      return;
    }
    var headers = Hpack.decode(ByteBuffer.wrap(headerBlock.toByteArray()));
    headerBlock.reset();
    if (stream != null && headers.containsKey(":status")) { // or else they are trailers
      stream.headers = headers;
    }
    if (stream != null && headersEndStream) {
      finish(stream);
    }
  }

  private void takeData(Stream stream, int flags, ByteBuffer payload) throws IOException {
    received += payload.remaining();
    if (received > OUR_WINDOW / 2) {
      frame(WINDOW_UPDATE, 0, 0, 4).putInt(received);
      received = 0;
    }
    if (stream == null) {
      return;
    }
    unpad(flags, payload);
    append(stream.body, payload, Exchange.MAX_RESPONSE);
    if ((flags & END_STREAM) != 0) {
      finish(stream);
    }
  }

  private static void append(ByteArrayOutputStream to, ByteBuffer payload, int limit) throws IOException {
    if (to.size() + payload.remaining() > limit) {
      throw new IOException("its response is too long");
    }
    to.write(payload.array(), payload.arrayOffset() + payload.position(), payload.remaining());
  }

  private void finish(Stream stream) throws IOException {
    if (stream.headers == null) {
      throw new IOException("its response has no status");
    }
    stream.exchange.answer(new Exchange.Response(Integer.parseInt(stream.headers.get(":status")), stream.headers, stream.body.toByteArray()));
    if (stream.unsent.hasRemaining()) { // it has answered without reading all
      frame(RST_STREAM, 0, stream.id, 4).putInt(CANCEL);
    }
    forget(stream);
  }

  private void fail(Stream stream, String why) {
    if (stream != null) {
      stream.exchange.fail(new IOException(why));
      forget(stream);
    }
  }

  @Override
  public boolean isEstablished() {
    return established;
  }

  @Override
  public boolean isSpent() {
    return spent;
  }

  @Override
  public boolean isIdle() {
    return streams.isEmpty() && queuedShort.isEmpty() && queuedWaiting.isEmpty();
  }

  @Override
  public List<Exchange> exchanges() {
    var all = new ArrayList<>(streamOf.keySet());
    all.addAll(queuedShort);
    all.addAll(queuedWaiting);
    return all;
  }
}
