package io.github.tallowmere.bastion;

import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * One connection to a server, which knows whether it is alive. While it has any exchange it pings a server that says nothing.
 * One that does not answer in time is <em>silent</em>: it goes on, but its calls also try elsewhere. Later it is closed.
 *
 * <p>Any thread may submit, cancel and abandon, and read the volatile fields. The rest is for the network's thread.
 */
final class Connection {
  /** Renewals have connections of their own, so that they wait behind no call. Greetings share those. */
  enum Lane { RENEWALS, CALLS }

  /** It was closed for no fault of its server's. */
  static final class Dropped extends IOException {
    private static final long serialVersionUID = 1;

    Dropped(String why) {
      super(why);
    }
  }

  final Server server;
  final Lane lane;
  final boolean isHttp1;
  final SSLContext context; // null in the clear
  private final Network network;
  private final Queue<Exchange> submitted = new ConcurrentLinkedQueue<>();
  private final Queue<Exchange> cancelled = new ConcurrentLinkedQueue<>();

  volatile long connectedAt = Clock.NEVER;
  volatile long silentSince = Clock.NEVER;
  volatile boolean established;
  private volatile boolean spent;
  private volatile boolean abandoned;
  private volatile Throwable failure;
  private volatile Exchange latest;

  private SocketChannel socket;
  private SelectionKey key;
  private SSLEngine tls;
  private Pipe pipe;
  private Protocol protocol;
  private long trustedUntil = Long.MAX_VALUE; // by the wall clock, in milliseconds
  private long askedAt; // when the server came to owe us some word; NEVER if it owes none
  private long pingAt = Clock.NEVER;
  private long usedAt;

  Connection(Network network, Server server, Lane lane, boolean isHttp1, SSLContext context) {
    this.network = network;
    this.server = server;
    this.lane = lane;
    this.isHttp1 = isHttp1;
    this.context = context;
  }

  void submit(Exchange exchange) {
    exchange.connection = this;
    latest = exchange;
    submitted.add(exchange);
    if (failure != null) {
      failSubmitted();
    }
    network.wake();
  }

  void cancel(Exchange exchange) {
    cancelled.add(exchange);
    network.wake();
  }

  void abandon() {
    abandoned = true;
    network.wake();
  }

  boolean isSilent() {
    return silentSince != Clock.NEVER;
  }

  /** Returns whether it can take another exchange. */
  boolean hasRoom() {
    boolean isTaken = isHttp1 && latest != null && latest.response() == null;
    return !spent && !abandoned && failure == null && !isTaken;
  }

  /** Does whatever can be done without waiting, and returns false once it has closed. Silence counts only until the selector last looked. */
  boolean turn(Selector selector, long selectedAt) {
    try {
      if (failure == null) {
        work(selector, selectedAt);
      } else {
        close(failure); // which was cut short
      }
    } catch (IOException | RuntimeException | Error e) {
      close(e);
    }
    return failure == null;
  }

  private void work(Selector selector, long selectedAt) throws IOException {
    if (socket == null && lane == Lane.CALLS && server.isHandshakeToBeAwaited()) {
      return;
    }
    if (socket == null) {
      dial(selector);
    }
    checkTrust();
    takeRequests();
    if (connectedAt == Clock.NEVER && socket.finishConnect()) {
      connectedAt = Clock.SYSTEM.steady();
      heard(connectedAt);
      server.noteConnected();
    }
    if (connectedAt != Clock.NEVER) {
      if (selector.selectedKeys().contains(key)) {
        read();
      }
      write();
    }
    checkLife(selectedAt);
  }

  private void dial(Selector selector) throws IOException {
    socket = SocketChannel.open();
    socket.configureBlocking(false);
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    key = socket.register(selector, SelectionKey.OP_CONNECT);
    if (context != null) {
      tls = context.createSSLEngine(server.host, server.address.getPort());
      tls.setUseClientMode(true);
      var parameters = tls.getSSLParameters();
      parameters.setApplicationProtocols(isHttp1 ? new String[] {"http/1.1"} : new String[] {"h2", "http/1.1"});
      tls.setSSLParameters(parameters);
    }
    pipe = new Pipe(socket, tls);
    protocol = isHttp1 ? new Http1(pipe) : new Http2(pipe);
    askedAt = Clock.SYSTEM.steady();
    usedAt = askedAt;
    socket.connect(server.address);
  }

  private void checkTrust() throws IOException {
    if (context != server.context()) {
      throw new Dropped("the credentials have changed, so it must be verified again");
    }
    if (System.currentTimeMillis() > trustedUntil) {
      tls.getSession().invalidate(); // or the next connection would resume it
      throw new IOException("the certificate that it showed on this connection has expired");
    }
  }

  private void takeRequests() throws IOException {
    for (var exchange = submitted.peek(); exchange != null; exchange = submitted.peek()) {
      if (!exchange.hasEnded()) {
        protocol.start(exchange);
      }
      submitted.remove(exchange);
      pingAt = Math.min(pingAt, Clock.SYSTEM.steady() + Timing.PING_AFTER_REQUEST);
    }
    for (var exchange = cancelled.poll(); exchange != null; exchange = cancelled.poll()) {
      protocol.cancel(exchange);
    }
  }

  private void read() throws IOException {
    long arrivedAt = Clock.SYSTEM.steady();
    boolean hasCome = pipe.read();
    var in = pipe.in().flip();
    if (tls != null && in.hasRemaining() && trustedUntil == Long.MAX_VALUE) {
      trustedUntil = ((X509Certificate) tls.getSession().getPeerCertificates()[0]).getNotAfter().getTime();
      checkTrust();
    }
    protocol.receive(in, pipe.hasEnded());
    in.compact();
    spent = protocol.isSpent();
    if (hasCome) {
      heard(arrivedAt);
    }
    if (!established && protocol.isEstablished()) {
      established = true;
      server.noteEstablished();
    }
    if (pipe.hasEnded()) {
      throw new EOFException("it has closed the connection");
    }
  }

  private void heard(long arrivedAt) {
    if (askedAt != Clock.NEVER) {
      server.noteRoundTrip(arrivedAt - askedAt);
    }
    long now = Clock.SYSTEM.steady(); // our own part of a handshake does not count against the server
    askedAt = protocol.isEstablished() ? Clock.NEVER : now;
    pingAt = now + Timing.PING_INTERVAL;
    silentSince = Clock.NEVER;
  }

  private void write() throws IOException {
    long now = Clock.SYSTEM.steady();
    if (now >= pingAt && askedAt == Clock.NEVER && !protocol.isIdle()) {
      askedAt = protocol.ping() ? now : Clock.NEVER;
    }
    protocol.send();
    try {
      key.interestOps(SelectionKey.OP_READ | (pipe.write() ? SelectionKey.OP_WRITE : 0));
    } catch (IOException e) {
      read(); // a server that refuses a certificate says so before it hangs up
      throw e;
    }
  }

  private void checkLife(long now) throws IOException {
    long owed = askedAt == Clock.NEVER ? 0 : now - askedAt;
    if (owed > Timing.DEAD_AFTER) {
      throw new SocketTimeoutException(connectedAt == Clock.NEVER ? "it takes no connection" : "it has stopped answering");
    }
    if (owed > server.patience() && !isSilent()) {
      silentSince = now;
      server.noteSilent(this);
    }
    usedAt = protocol.isIdle() ? usedAt : Clock.SYSTEM.steady();
    long idleLimit = lane == Lane.CALLS && !isHttp1 ? Timing.IDLE_CALLS : Timing.IDLE_OTHERS;
    if (abandoned || protocol.isIdle() && (protocol.isSpent() || now - usedAt > idleLimit)) {
      throw new Dropped("its connection has been given up");
    }
  }

  /** Returns whether it has anything to time. */
  boolean isBusy() {
    return protocol == null || askedAt != Clock.NEVER || !protocol.isIdle();
  }

  void close(Throwable why) {
    failure = why;
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      // It is closed all the same.
    }
    server.noteClosed(this, why);
    if (protocol != null) {
      protocol.exchanges().forEach(this::fail);
    }
    failSubmitted();
  }

  private void failSubmitted() {
    for (var exchange = submitted.poll(); exchange != null; exchange = submitted.poll()) {
      fail(exchange);
    }
  }

  private void fail(Exchange exchange) {
    if (failure instanceof Http2.NotSpoken && !exchange.hasEnded()) {
      server.sendInHttp1(lane, exchange);
    } else {
      exchange.fail(failure);
    }
  }
}
