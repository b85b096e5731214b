package io.github.tallowmere.bastion;

import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** An address in a {@link Group}. If its session expires, it joins again in the client's next. */
public final class Member implements AutoCloseable {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Client client;
  private final String dir;
  private final String address;
  private Future<?> keeping;
  private Session session;
  private EphemeralFile file;
  private boolean joined;
  private boolean left;

  private Member(Client client, String dir, String address) {
    this.client = client;
    this.dir = dir;
    this.address = address;
  }

  static Member join(Client client, String dir, String address) throws InterruptedException {
    var member = new Member(client, dir, address);
    var session = client.session();
    try {
      member.joinIn(session, Clock.after(session.timeout));
    } catch (BastionException | InterruptedException e) {
      member.startLeaving();
      throw e;
    }
    synchronized (member) {
      member.keeping = Threads.start(() -> {
        Threads.persist("member", member::keep);
        return null;
      });
    }
    return member;
  }

  private void joinIn(Session next, long deadline) throws InterruptedException {
    Future<?> written;
    synchronized (this) {
      if (left) {
        throw new InterruptedException();
      }
      if (next != session) { // under a new name, since the cell may not have ended the last session yet
        session = next;
        file = new EphemeralFile(next, dir, address + "@" + HexFormat.of().toHexDigits(RANDOM.nextLong(), 12));
        joined = false;
      }
      written = file.write("", null);
    }
    Threads.await(written, deadline);
    synchronized (this) {
      joined = true;
    }
  }

  private void keep() throws InterruptedException {
    for (String complaint = null; !client.isFinished(); ) {
      try {
        var present = client.awaitSession();
        var lease = present.lease();
        if (!isJoined()) {
          joinIn(present, Clock.NEVER);
        }
        complaint = null;
        present.awaitChange(lease);
      } catch (BastionException e) {
        if (e.kind() != BastionException.Kind.CLOSED && !e.toString().equals(complaint)) {
          complaint = e.toString();
          Threads.log(Level.WARNING, address + " has yet to join " + dir + " again: " + e);
        }
        TimeUnit.NANOSECONDS.sleep(Timing.jitter(2 * Timing.SECOND));
      }
    }
  }

  /** Returns whether the address has joined in a session that has not ended. */
  public synchronized boolean isJoined() {
    return joined && !left && !session.hasEnded();
  }

  /**
   * Leaves the group. If the call times out or is interrupted, that still goes on. The file of a session that the
   * client has given up for lost stays listed until the cell has ended that session.
   */
  public void leave() throws InterruptedException {
    var leaving = startLeaving();
    Threads.await(leaving, Clock.after(session.timeout));
  }

  private synchronized Future<?> startLeaving() {
    left = true;
    if (keeping != null) {
      keeping.cancel(true);
    }
    return file.delete(() -> null);
  }

  /** Leaves, and throws nothing. */
  @Override
  public void close() {
    Threads.closing(this::leave);
  }
}
