package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.LONG;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Prints for how many milliseconds a read went on after the last of some servers failed. The arguments are the HTTP address
 * of a cell in the clear, and how the servers fail: "dark", or "hang-up" as a control.
 */
final class DarkServers {
  private final List<Relay> relays = new ArrayList<>(); // in the order in which the client tries them
  private final Servers servers;
  private final boolean goDark;
  private long failedAt;

  private DarkServers(String server, int count, boolean goDark) throws IOException {
    this.goDark = goDark;
    for (int i = 0; i < count; i++) {
      relays.add(new Relay(server));
    }
    servers = new Servers(relays.stream().map(Relay::address).collect(joining(",")), null, new Trust(null));
    var ports = servers.all().stream().map(each -> each.address.getPort()).toList();
    relays.sort(Comparator.comparing(relay -> ports.indexOf(relay.port())));
    servers.noteRenewer(servers.all().get(0));
  }

  public static void main(String[] args) throws Exception {
    Client.builder(args[0]).timeout(LONG).connect().write("/f", ""); // so that loading classes is not timed
    var test = new DarkServers(args[0], 10, args[1].equals("dark"));
    test.readWhileOnlyTheLastIsWell();
    System.out.println(Duration.ofNanos(System.nanoTime() - test.failedAt).toMillis());
    System.exit(0);
  }

  private void read() throws InterruptedException {
    new Call(servers, "Read", new Json().with("path", "/f")).run(Clock.after(LONG), () -> {});
  }

  private void fail(Relay relay) throws IOException {
    if (goDark) {
      relay.stalls = true;
    } else {
      relay.hangsUp = true;
      relay.cut();
    }
    failedAt = System.nanoTime();
  }

  private void readWhileOnlyTheLastIsWell() throws Exception {
    new Keeper(servers, new Json(), LONG).start();
    read();
    int last = Math.floorMod(servers.all().indexOf(servers.preferred) - 1, relays.size());
    for (var relay : relays) {
      if (relay != relays.get(last)) {
        fail(relay);
      }
    }
    read();
  }
}
