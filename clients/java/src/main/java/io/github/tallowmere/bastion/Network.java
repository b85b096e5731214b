package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.io.IOException;
import java.nio.channels.Selector;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** The one thread that runs all of a client's connections. It waits for nothing else, and no call or renewal needs another. */
final class Network {
  private final Queue<Connection> connections = new ConcurrentLinkedQueue<>();
  private volatile Selector selector; // null while it is stopped
  private Thread thread;

  /** Starts it, unless it is running. */
  synchronized void start() {
    if (selector != null) {
      return;
    }
    try {
      var own = Selector.open();
      selector = own;
      thread = Threads.startOwn("network", () -> run(own));
    } catch (IOException | OutOfMemoryError e) {
      closeQuietly(selector);
      selector = null;
      throw new BastionException(Kind.UNAVAILABLE, "this program has no descriptor or thread to spare: " + e, e, false);
    }
  }

  /** Closes every connection, and ends the thread. */
  synchronized void stop() {
    var own = selector;
    if (own == null) {
      return;
    }
    selector = null;
    own.wakeup();
    while (thread.isAlive()) {
      Threads.closing(thread::join);
    }
    for (var connection = connections.poll(); connection != null; connection = connections.poll()) {
      connection.close(new Connection.Dropped("the client has been closed"));
    }
    closeQuietly(own);
  }

  void add(Connection connection) {
    connections.add(connection);
  }

  void wake() {
    var own = selector;
    if (own != null) {
      own.wakeup();
    }
  }

  private void run(Selector own) throws IOException {
    for (boolean isBusy = true; selector == own; isBusy = turn(own, isBusy)) {
      Threads.startBacklog();
    }
  }

  /** Returns whether any connection has something to time. */
  private boolean turn(Selector own, boolean wasBusy) throws IOException {
    long selectedAt = Clock.SYSTEM.steady(); // at the earliest, since this process may be paused at any point
    own.select(TimeUnit.NANOSECONDS.toMillis(wasBusy ? Clock.TICK / 4 : Timing.SECOND));
    boolean isBusy = false;
    for (var each = connections.iterator(); each.hasNext(); ) {
      var connection = each.next();
      if (connection.turn(own, selectedAt)) {
        isBusy |= connection.isBusy();
      } else {
        each.remove();
      }
    }
    own.selectedKeys().clear();
    return isBusy;
  }

  private static void closeQuietly(Selector selector) {
    try {
      if (selector != null) {
        selector.close();
      }
    } catch (IOException e) {
      // It is closed all the same.
    }
  }
}
