package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes connections on to a server, with the faults of a network. */
final class Relay implements AutoCloseable {
  final AtomicInteger accepted = new AtomicInteger();
  final Set<Socket> open = ConcurrentHashMap.newKeySet(); // that the client has not closed
  volatile boolean stalls;
  volatile boolean hangsUp;
  volatile boolean speaksOnlyHttp1;
  private final Set<Socket> forgotten = ConcurrentHashMap.newKeySet();
  private final ServerSocket listener;

  Relay(String server) throws IOException {
    this(server, "127.0.0.1", 0);
  }

  Relay(String server, String host, int port) throws IOException {
    listener = new ServerSocket(port, 2000, InetAddress.getByName(host));
    Threads.start(() -> {
      while (true) {
        var near = listener.accept();
        accepted.incrementAndGet();
        open.add(near);
        Threads.start(() -> serve(near, server.split(":")));
      }
    });
  }

  int port() {
    return listener.getLocalPort();
  }

  String address() {
    return "127.0.0.1:" + port();
  }

  /** Drops all that comes on the present connections, as a firewall does that has forgotten them. */
  void forget() {
    forgotten.addAll(open);
  }

  private Void serve(Socket near, String[] server) throws Exception {
    try (near; var far = new Socket(server[0], Integer.parseInt(server[1]))) {
      near.setTcpNoDelay(true);
      far.setTcpNoDelay(true);
      byte[] first = near.getInputStream().readNBytes(3);
      if (speaksOnlyHttp1 && new String(first, US_ASCII).equals("PRI")) {
        near.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
        near.getInputStream().readAllBytes();
      } else if (!hangsUp) {
        far.getOutputStream().write(first);
        Threads.start(() -> copy(near, far, near));
        copy(near, near, far);
      }
      return null;
    } finally {
      open.remove(near);
    }
  }

  private Void copy(Socket near, Socket from, Socket to) throws Exception {
    var bytes = new byte[16 << 10];
    for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
      while (stalls) {
        Thread.sleep(10);
      }
      if (!forgotten.contains(near)) {
        to.getOutputStream().write(bytes, 0, count);
      }
    }
    if (!forgotten.contains(near)) {
      to.close();
    }
    return null;
  }

  void cut() throws IOException {
    for (var socket : open) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    cut();
  }
}
