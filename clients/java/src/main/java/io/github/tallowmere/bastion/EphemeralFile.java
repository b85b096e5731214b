package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;

/**
 * An ephemeral file that, once deleted, stays so. A write that its caller has given up on could land after
 * the deletion. So this makes one change at a time, and never gives one up: a timeout ends only the wait.
 */
final class EphemeralFile {
  /** A session may always delete its own ephemeral file, so each of these means that it has none there. */
  private static final Set<Kind> NOT_OURS = Set.of(Kind.NOT_FOUND, Kind.NOT_DIR, Kind.NOT_EMPTY, Kind.PERMISSION);

  private final Session session;
  private final String path;
  private final Workers changes = new Workers(1);
  private Future<?> deletion;
  private volatile boolean mayExist;

  EphemeralFile(Session session, String dir, String name) {
    this.session = session;
    this.path = pathOf(dir, name);
  }

  static String pathOf(String dir, String name) {
    return (dir.equals("/") ? "" : dir) + "/" + name;
  }

  /** Starts a write, under a sequencer unless that is null. */
  synchronized Future<?> write(String text, Sequencer guard) {
    if (deletion != null) {
      throw new BastionException(Kind.RELEASED, path + " has been given up");
    }
    var op = Op.write(path, text).ephemeral().parents();
    return changes.start(() -> {
      boolean mayHaveExisted = mayExist;
      mayExist = true;
      try {
        session.commit(Clock.NEVER, Tickets.ORDINARY_LANES, List.of(guard == null ? op : op.ifHeld(guard)));
      } catch (BastionException e) {
        mayExist = mayHaveExisted || e.outcomeUnknown();
        throw e;
      }
      return null;
    });
  }

  /** Starts to delete the file and then, only once it has surely gone, runs next. */
  synchronized Future<?> delete(Callable<?> next) {
    if (deletion == null) {
      deletion = changes.start(() -> {
        while (mayExist) {
          Threads.persist("deletion", this::tryToRemove);
        }
        return next.call();
      });
    }
    return deletion;
  }

  private void tryToRemove() throws InterruptedException {
    try {
      session.commit(Clock.NEVER, Tickets.ALL_LANES, List.of(Op.delete(path)));
      mayExist = false;
    } catch (BastionException e) {
      session.checkOpen();
      mayExist = e.outcomeUnknown() || !NOT_OURS.contains(e.kind());
      if (mayExist) {
        session.awaitChange(session.lease());
      }
    }
  }
}
