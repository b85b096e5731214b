import io.github.tallowmere.bastion.Client;
import io.github.tallowmere.bastion.Election;
import io.github.tallowmere.bastion.Fence;
import io.github.tallowmere.bastion.Group;
import io.github.tallowmere.bastion.LockOptions;
import io.github.tallowmere.bastion.Op;

/** A little of everything: java -cp bastion-client-VERSION.jar Tour.java localhost:7410,localhost:7411. */
class Tour {
  public static void main(String[] args) throws Exception {
    try (var client = Client.builder(args[0]).connect()) {
      // Files, and a transaction that fails with CONFLICT if the file has been written since we read it.
      client.write("/config/mode", "fast");
      var file = client.read("/config/mode");
      client.commit(Op.write("/config/mode", "safe").ifGeneration(file.stat().generation()), Op.add("/config/edits", 1));

      // The present state, and at each later call the next.
      var watch = client.watch("/config/mode");
      System.out.println(watch.next().orElseThrow().text());

      // A lock. The cell refuses a write from a holder that has lost it, and so does a server with a fence.
      var fence = Fence.checked("/jobs/report", client);
      try (var lock = client.session().lock("/jobs/report", LockOptions.EXCLUSIVE.create())) {
        client.commit(Op.write("/jobs/report", "done").ifHeld(lock.sequencer()));
        try (var request = fence.write(lock.sequencer())) {
          System.out.println("overtaken: " + request.isOvertaken());
        }
      }

      // A group, and an election's leader.
      var group = new Group(client, "/services/index");
      var member = group.join("10.0.0.7:9000");
      System.out.println(group.members() + " " + new Election(client, "/scheduler").leader());
      member.leave();
    }
  }
}
