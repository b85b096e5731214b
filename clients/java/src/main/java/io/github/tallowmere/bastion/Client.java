package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import io.github.tallowmere.bastion.Watch.Versioned;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A program's way to one cell. Make one, and share it among threads.
 *
 * <pre>{@code
 * try (var client = Client.builder("localhost:7410,localhost:7411").connect()) {
 *   client.write("/config/mode", "fast");
 *   System.out.println(client.read("/config/mode").text());
 * }
 * }</pre>
 *
 * <p>No read is ever out of date. A call goes on through failovers and dead servers until its timeout, and a change
 * takes effect at most once. The client keeps a {@link Session} alive, and opens another if that expires.
 */
public final class Client implements AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final Servers servers;
  private final Keeper keeper;
  private final Duration timeout;

  private Client(Servers servers, Keeper keeper, Duration timeout) {
    this.servers = servers;
    this.keeper = keeper;
    this.timeout = timeout;
  }

  /**
   * Begins a client of the cell that has these HTTP addresses, as {@code HOST:PORT,HOST:PORT}. Give several, since
   * it learns of no others. With {@code ID@} or {@code NAME@} before them it takes only that cell.
   */
  public static Builder builder(String cell) {
    return new Builder(cell);
  }

  /** The settings of a client. It is for one thread. */
  public static final class Builder {
    private final String cell;
    private String agent;
    private Path certs;
    private Duration lease;
    private Duration grace;
    private Duration timeout = Duration.ofSeconds(30);

    private Builder(String cell) {
      this.cell = Objects.requireNonNull(cell);
    }

    /** Uses mutual TLS, with a directory that 'bastion certs issue' made. Files that are replaced are taken up within two seconds. */
    public Builder certs(Path directory) {
      certs = Objects.requireNonNull(directory);
      return this;
    }

    /**
     * Calls this machine's {@code bastion agent}, at HOST:PORT, whenever it answers. The cell's own addresses may then be
     * empty. If they are not, they keep the session while the agent is down, and the agent must be the same principal.
     */
    public Builder agent(String address) {
      agent = Objects.requireNonNull(address);
      return this;
    }

    /** Asks for a session lease other than the cell's own. That is how long locks outlast a program that has died. */
    public Builder lease(Duration length) {
      lease = notNegative(length);
      return this;
    }

    /** Asks for a grace period shorter than the cell's own. That is how long a session can last in jeopardy. */
    public Builder grace(Duration length) {
      grace = notNegative(length);
      return this;
    }

    /** Bounds connecting, and each call that is not meant to wait. The default is 30 s. */
    public Builder timeout(Duration limit) {
      timeout = notNegative(limit);
      return this;
    }

    /** Opens the client's first session. The client keeps to that cell, and never takes another, even one restored from it. */
    public Client connect() throws InterruptedException {
      var servers = new Servers(cell, agent, new Trust(certs));
      var keeper = new Keeper(servers, new Json().with("lease", lease).with("grace", grace), timeout);
      keeper.start();
      return new Client(servers, keeper, timeout);
    }
  }

  static Duration notNegative(Duration duration) {
    if (duration.isNegative()) {
      throw new BastionException(Kind.INVALID, "a duration cannot be negative, as " + duration + " is");
    }
    return duration;
  }

  /** Returns this same client, with another timeout for the calls that are made on the result. */
  public Client withTimeout(Duration limit) {
    return new Client(servers, keeper, notNegative(limit));
  }

  /** Returns the present session, for locks and ephemeral files. If the last has expired it waits for the next. */
  public Session session() throws InterruptedException {
    return keeper.await(Clock.after(timeout));
  }

  /** Returns a whole file. It throws NOT_FOUND if there is none. */
  public Node read(String path) throws InterruptedException {
    return new Node(path, ask("Read", new Json().with("path", path)));
  }

  /** Returns the metadata of a file or a directory. */
  public Stat stat(String path) throws InterruptedException {
    return Stat.of(ask("Stat", new Json().with("path", path)).object("stat"));
  }

  /** Returns a directory's children at one moment, however many they are. */
  public Listing list(String path) throws InterruptedException {
    return listSince(path, Listing.ABSENT);
  }

  /** Asks only for the changes since an earlier listing, unless that is absent. */
  private Listing listSince(String path, Listing earlier) throws InterruptedException {
    var bounded = Clock.after(timeout);
    while (true) {
      var page = ask("List", new Json().with("path", path).with("since", earlier.version()), bounded);
      if (page.unsigned("since") != 0) {
        return earlier.with(page);
      }
      long version = page.unsigned("version");
      var entries = new ArrayList<>(Listing.entriesOf(page));
      while (page.flag("more") && page.unsigned("version") == version) {
        String after = entries.get(entries.size() - 1).name();
        page = ask("List", new Json().with("path", path).with("after", after).with("atVersion", version), bounded);
        entries.addAll(Listing.entriesOf(page));
      }
      if (page.unsigned("version") == version) { // or else the master no longer has the first page's
        return new Listing(version, List.copyOf(entries));
      }
    }
  }

  /** Is listSince, but gives an absent directory as such. */
  Listing listIfPresent(String path, Listing earlier) throws InterruptedException {
    try {
      return listSince(path, earlier);
    } catch (BastionException e) {
      if (e.kind() != Kind.NOT_FOUND) {
        throw e;
      }
      return Listing.ABSENT;
    }
  }

  /** Writes a file, and makes its parents. It returns the new generation. For conditions, use {@link #commit}. */
  public long write(String path, byte[] contents) throws InterruptedException {
    return commit(Op.write(path, contents).parents()).revision();
  }

  /** Writes a file in UTF-8, and makes its parents. It returns the new generation. */
  public long write(String path, String text) throws InterruptedException {
    return commit(Op.write(path, text).parents()).revision();
  }

  /** Deletes a file or an empty directory. */
  public void delete(String path) throws InterruptedException {
    commit(Op.delete(path));
  }

  /** Makes all of the steps, in order, or none. */
  public Committed commit(Op... ops) throws InterruptedException {
    var steps = List.of(ops);
    if (steps.stream().anyMatch(Op::isEphemeral)) {
      throw new BastionException(Kind.INVALID, "an ephemeral file goes with one session; call commit on client.session()");
    }
    long deadline = Clock.after(timeout);
    return keeper.await(deadline).commit(deadline, Tickets.ORDINARY_LANES, steps);
  }

  /** Throws STALE unless a grant stood at some moment during the call. To protect a resource, use a {@link Fence}. */
  public void check(Sequencer sequencer) throws InterruptedException {
    ask("Check", new Json().with("sequencer", sequencer.toString()));
  }

  /** Returns a watch of a node, which is empty while there is none. */
  public Watch<Optional<Node>> watch(String path) {
    return new Watch<>(this, path, false, false, node -> {
      long version = node.unsigned("version");
      return new Versioned<>(version, version == 0 ? Optional.empty() : Optional.of(new Node(path, node)));
    });
  }

  /** Returns a watch of a directory's children. After the first listing, only who came or went is sent. */
  public Watch<Listing> watchChildren(String path) {
    var last = new AtomicReference<>(Listing.ABSENT);
    return new Watch<>(this, path, true, false, node -> {
      last.set(listIfPresent(path, last.get()));
      return new Versioned<>(last.get().version(), last.get());
    });
  }

  /**
   * Ends the session, which frees its locks and deletes its ephemeral files. It throws UNAVAILABLE if the cell
   * has not confirmed that in time. They then go when the lease does, unless a later call succeeds. Either way
   * the client's connections are closed, and its threads end.
   */
  public void shutdown(Duration limit) throws InterruptedException {
    keeper.close(Clock.after(limit));
  }

  /** Shuts down within ten seconds, and throws nothing. */
  @Override
  public void close() {
    Threads.closing(() -> shutdown(CLOSE_TIMEOUT));
  }

  private Json ask(String method, Json request) throws InterruptedException {
    return ask(method, request, Clock.after(timeout));
  }

  private Json ask(String method, Json request, long deadline) throws InterruptedException {
    var reply = call(method, request).run(deadline, () -> {
      checkOpen();
      checkCellHasOurPast();
    }).reply();
    checkCellHasOurPast();
    return reply;
  }

  /** An agent's cache cannot tell that the cell has lost what we have seen, but our renewals can (R2). */
  void checkCellHasOurPast() {
    var refusal = servers.wentBack;
    if (refusal != null) {
      throw refusal.rethrown();
    }
  }

  Call call(String method, Json request) {
    return new Call(servers, method, request);
  }

  /** Waits for a session for as long as it takes, through refusals of a quota or of credentials too, since those can be mended. */
  Session awaitSession() throws InterruptedException {
    while (true) {
      try {
        return keeper.await(Clock.NEVER);
      } catch (BastionException e) {
        if (e.kind() != Kind.LIMIT && e.kind() != Kind.PERMISSION) {
          throw e;
        }
        Thread.sleep(Duration.ofNanos(Clock.TICK).toMillis());
      }
    }
  }

  /** Returns whether it will never have another session. */
  boolean isFinished() {
    return keeper.isClosed() || servers.lookout.isReplaced();
  }

  Lease.State state() {
    return keeper.latest().lease().state();
  }

  void checkOpen() {
    keeper.checkOpen();
  }
}
