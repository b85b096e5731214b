package io.github.tallowmere.bastion;

import java.util.Map;
import java.util.function.Consumer;

/** One HTTP request on one connection. It ends once: with a response, with a failure, or by being cancelled. */
final class Exchange {
  /** It is a GET if the body is null. One that waits may rightly have no answer for days. */
  record Request(String path, Map<String, String> headers, byte[] body, boolean waits) {}

  /** The names of its headers are in lower case. */
  record Response(int status, Map<String, String> headers, byte[] body) {}

  static final int MAX_RESPONSE = 64 << 20;

  final Server server;
  final Request request;
  final LeaseTimer.Moment sent = LeaseTimer.Moment.read();
  private final Consumer<Exchange> onEnd; // must not wait, since the network's thread runs it

  volatile Connection connection;
  private boolean ended;
  private boolean transmitted;
  private Response response;
  private Throwable failure;

  Exchange(Server server, Request request, Consumer<Exchange> onEnd) {
    this.server = server;
    this.request = request;
    this.onEnd = onEnd;
  }

  /** Returns whether the request is still to be written, and if so notes that the server may have it. */
  synchronized boolean transmit() {
    transmitted |= !ended;
    return !ended;
  }

  synchronized boolean wasTransmitted() {
    return transmitted;
  }

  synchronized boolean hasEnded() {
    return ended;
  }

  synchronized Response response() {
    return response;
  }

  synchronized Throwable failure() {
    return failure;
  }

  void answer(Response answer) {
    server.wasUnreachable = false;
    if (end(answer, null)) {
      onEnd.accept(this);
    }
  }

  void fail(Throwable why) {
    if (end(null, why)) {
      onEnd.accept(this);
    }
  }

  void cancel() {
    if (end(null, null)) {
      connection.cancel(this);
    }
  }

  private synchronized boolean end(Response answer, Throwable why) {
    if (ended) {
      return false;
    }
    ended = true;
    response = answer;
    failure = why;
    return true;
  }
}
