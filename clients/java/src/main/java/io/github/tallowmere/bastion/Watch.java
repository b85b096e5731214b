package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Lease.State;
import java.time.Duration;
import java.util.function.Function;

/**
 * The states of something in the cell: the present one, and then each change. Changes may be merged, but
 * the latest is never missed. A watch holds nothing between calls, and outlives sessions. It is for one thread.
 *
 * @param <T> what is watched
 */
public final class Watch<T> {
  /** Makes a state of the answer to a Poll, and says what its version is. */
  interface Reader<T> {
    Versioned<T> read(Json node) throws InterruptedException;
  }

  record Versioned<T>(long version, T state) {}

  private final Client client;
  private final String path;
  private final boolean children;
  private final Reader<T> reader;
  private final boolean skipsEqualStates;
  private Versioned<T> told; // null at first, and after an error
  private boolean toldOfJeopardy;

  Watch(Client client, String path, boolean children, boolean skipsEqualStates, Reader<T> reader) {
    this.client = client;
    this.path = path;
    this.children = children;
    this.skipsEqualStates = skipsEqualStates;
    this.reader = reader;
  }

  /** Returns a watch of a part of the state, which is told only when that part changes. */
  <U> Watch<U> map(Function<T, U> part) {
    return new Watch<>(client, path, children, true, node -> {
      var whole = reader.read(node);
      return new Versioned<>(whole.version(), part.apply(whole.state()));
    });
  }

  /**
   * Returns the present state at first, and after that waits for another.
   *
   * <p>Silence may mean that the cell is out of reach. So once the client's lease has run out this throws
   * JEOPARDY, one time. After any exception, call it again: it waits for the cell, and returns the present state.
   */
  public T next() throws InterruptedException {
    return next(Clock.NEVER);
  }

  /** Is {@link #next()}, but returns null if there has been no news for so long. */
  public T next(Duration timeout) throws InterruptedException {
    return next(Clock.after(timeout));
  }

  private T next(long deadline) throws InterruptedException {
    try {
      while (true) {
        var before = told;
        var request = new Json().with("path", path).with("children", children).with("known", before == null ? null : before.version());
        var node = client.call("Poll", request).waiting(before != null).run(deadline, this::checkInTouch).reply();
        client.checkCellHasOurPast();
        told = reader.read(node);
        toldOfJeopardy = false;
        if (before == null || !(skipsEqualStates ? told.state().equals(before.state()) : told.version() == before.version())) {
          return told.state();
        }
      }
    } catch (BastionException e) {
      if (e.kind() == Kind.UNAVAILABLE && Clock.SYSTEM.steady() >= deadline) {
        return null;
      }
      told = null;
      throw e;
    }
  }

  private void checkInTouch() {
    client.checkOpen();
    if (!toldOfJeopardy && client.state() != State.SAFE) {
      toldOfJeopardy = true;
      throw Session.errorOf(State.JEOPARDY);
    }
  }
}
