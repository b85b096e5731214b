package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.LONG;
import static io.github.tallowmere.bastion.Expect.eventually;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;

/**
 * Prints how many milliseconds a crowd of reads took after their proxy was cut off from the only replica. The arguments are the
 * HTTP addresses of those two, the address at which the replica listens, and the port at which the proxy dials it.
 * The last is "dark", or "hang-up" for a control in which the proxy also hangs up on its callers.
 */
final class CutOffProxy {
  private static final int READERS = 4000;

  private CutOffProxy() {}

  public static void main(String[] args) throws Exception {
    var proxy = new Relay(args[0]);
    var replica = new Relay(args[1]);
    var uplink = new Relay(args[2], "127.0.0.1", Integer.parseInt(args[3]));
    replica.hangsUp = true; // so that the client settles at the proxy
    var client = Client.builder(proxy.address() + "," + replica.address()).timeout(LONG).connect();
    client.write("/f", "");
    replica.hangsUp = false;

    var ready = new CountDownLatch(READERS);
    var cut = new CountDownLatch(1);
    Callable<Node> read = () -> {
      ready.countDown();
      cut.await();
      return client.read("/f");
    };
    var reads = Stream.generate(() -> Threads.start(read)).limit(READERS).toList();
    eventually(() -> ready.getCount() == 0);
    uplink.stalls = true;
    if (args[4].equals("hang-up")) {
      proxy.hangsUp = true;
      proxy.cut();
    }
    long began = System.nanoTime();
    cut.countDown();
    for (var each : reads) {
      each.get();
    }
    System.out.println(Duration.ofNanos(System.nanoTime() - began).toMillis());
    System.exit(0);
  }
}
