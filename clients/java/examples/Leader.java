import io.github.tallowmere.bastion.BastionException;
import io.github.tallowmere.bastion.Client;
import io.github.tallowmere.bastion.Election;
import io.github.tallowmere.bastion.Op;
import java.nio.file.Path;
import java.time.Duration;

/** A candidate in an election: java -cp bastion-client-VERSION.jar Leader.java HOST:PORT,HOST:PORT NAME. */
class Leader {
  public static void main(String[] args) throws Exception {
    var builder = Client.builder(args[0]);
    String certs = System.getenv().getOrDefault("BASTION_CERTS", "");
    if (!certs.isEmpty()) {
      builder.certs(Path.of(certs));
    }
    String agent = System.getenv().getOrDefault("BASTION_AGENT", "");
    if (!agent.isEmpty()) {
      builder.agent(agent);
    }
    try (var client = builder.connect()) {
      new Election(client, "/scheduler").lead(args[1], hold -> {
        System.out.println("leading with " + hold.sequencer());
        try {
          while (hold.sleep(Duration.ofMillis(500))) { // false as soon as leadership is in doubt
            // This process may be paused just here. If another leads by then, the cell refuses the write.
            client.commit(Op.write("/schedule", args[1]).ifHeld(hold.sequencer()));
          }
        } catch (BastionException e) {
          System.err.println("not written: " + e);
        } finally {
          System.out.println("stopped");
        }
      });
    }
  }
}
