package io.github.tallowmere.bastion;

import static io.github.tallowmere.bastion.Expect.LONG;
import static io.github.tallowmere.bastion.Expect.equal;
import static io.github.tallowmere.bastion.Expect.eventually;
import static io.github.tallowmere.bastion.Expect.fails;

import io.github.tallowmere.bastion.BastionException.Kind;

/** The arguments are a cell's id, and the HTTP addresses of a proxy and a replica of it. Only the proxy will find its restoration. */
final class LeftProxyChecks {
  private final String id;
  private final String proxy;
  private final String replica;

  private LeftProxyChecks(String[] args) {
    id = args[0];
    proxy = args[1];
    replica = args[2];
  }

  public static void main(String[] args) {
    Expect.runAll(new LeftProxyChecks(args));
  }

  void testCellIsLeftWithItsProxy() throws Exception {
    try (var relay = new Relay(replica)) {
      relay.hangsUp = true; // so that the proxy renews the session
      var client = Client.builder(id + "@" + proxy + "," + relay.address()).timeout(LONG).connect();
      var lock = client.session().lock("/behind-proxy", LockOptions.EXCLUSIVE);
      relay.hangsUp = false;
      System.out.println("holding");
      eventually(() -> !lock.isHeld());
      fails(Kind.EXPIRED, lock::check);
      equal(fails(Kind.INVALID, client::session).getMessage().contains("has been restored as"), true);
    }
  }
}
