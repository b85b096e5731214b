package io.github.tallowmere.bastion;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** A version of HTTP, on one connection. Only the network's thread uses it. */
interface Protocol {
  void start(Exchange exchange);

  void cancel(Exchange exchange) throws IOException;

  /** Takes the whole messages from the front of what has come. */
  void receive(ByteBuffer in, boolean isLast) throws IOException;

  /** Gives the pipe as much as may be sent. */
  void send();

  /** Asks the server for a sign of life, and returns false if there is no way to. */
  boolean ping();

  /** Returns whether the server has shown that it takes this connection. */
  boolean isEstablished();

  /** Returns whether the connection is to take no further request. */
  boolean isSpent();

  boolean isIdle();

  /** Returns the exchanges that are under way or queued. */
  List<Exchange> exchanges();
}
