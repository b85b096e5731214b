package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Protects a server from a lock's former holders, in any language. <b>Once a request of a later holder has begun here,
 * no request of an earlier one is still running, and none ever begins.</b> A check with the cell alone does not give
 * that, since the server too can pause between its check and its write.
 *
 * <pre>{@code
 * try (var request = fence.write(Sequencer.parse(exchange.getRequestHeaders().getFirst(Fence.HEADER)))) {
 *   disk.append(record);
 * }
 * }</pre>
 *
 * <p>The promise covers what this process does before the request is closed. A new holder should read, under its
 * sequencer, before it relies on what the server has. A sequencer is no password: authenticate callers too.
 */
public final class Fence implements Closeable {
  /** The HTTP header that carries a sequencer. */
  public static final String HEADER = "Bastion-Sequencer";

  private static final int MAX_SHARED = 10_000;

  private final String lock;
  private final Client cell; // may be null, if there is a disk
  private final MarkStore disk; // may be null, if there is a cell
  private final Set<Request> running = new HashSet<>();
  private final Set<Sequencer> knownShared = new HashSet<>(); // admitted since the last exclusive holder
  private Marks marks;
  private Marks saved; // nobody is admitted while the disk is behind
  private boolean closed;

  private Fence(String lock, Client cell, MarkStore disk, Marks marks) {
    this.lock = lock;
    this.cell = cell;
    this.disk = disk;
    this.marks = marks;
    this.saved = marks;
  }

  /** Returns a fence that asks the cell about every request. It needs no disk, and admits nobody while the cell is down. */
  public static Fence checked(String lock, Client cell) {
    return new Fence(lock, Objects.requireNonNull(cell), null, Marks.NONE);
  }

  /**
   * Returns a fence that keeps the highest sequencers in a directory of its own, on the same disk as what it protects. It asks
   * the cell once about each new holder, and serves a known one while the cell is down. If the cell is null it believes
   * what it is shown, so one forged high number shuts the real holders out.
   */
  public static Fence durable(String lock, Path dir, Client cell) throws IOException {
    if (!lock.startsWith("/")) {
      throw new BastionException(Kind.INVALID, "the lock's path \"" + lock + "\" must begin with a slash");
    }
    var disk = MarkStore.open(dir, lock);
    try {
      return new Fence(lock, cell, disk, disk.load());
    } catch (IOException e) {
      disk.close();
      throw e;
    }
  }

  /** Something that a holder is doing here. A successor waits until it is closed. */
  public final class Request implements AutoCloseable {
    private final Sequencer sequencer;
    private final CompletableFuture<Void> overtaken = new CompletableFuture<>();

    private Request(Sequencer sequencer) {
      this.sequencer = sequencer;
    }

    /** Returns whether a successor has come. The request should then stop, and not be acknowledged. */
    public boolean isOvertaken() {
      return overtaken.isDone();
    }

    /** Runs an action on another thread if a successor comes. Use it to break off a wait for the holder, which may be frozen. */
    public void onOvertaken(Runnable action) {
      overtaken.thenRun(() -> Threads.start(() -> {
        action.run();
        return null;
      }));
    }

    @Override
    public void close() {
      synchronized (Fence.this) {
        running.remove(this);
        Fence.this.notifyAll();
      }
    }
  }

  /**
   * Begins a request of an exclusive holder, once those of earlier holders have ended. One holder's requests run side by side.
   * It throws STALE for a former holder, and PERMISSION for a shared one or another lock's.
   */
  public Request write(Sequencer sequencer) throws InterruptedException {
    if (sequencer.shared()) {
      throw new BastionException(Kind.PERMISSION, "a shared holder may only read");
    }
    return read(sequencer);
  }

  /** Is {@link #write} for a request that changes nothing, and so admits shared holders too. */
  public Request read(Sequencer sequencer) throws InterruptedException {
    if (!sequencer.path().equals(lock)) {
      throw new BastionException(Kind.PERMISSION, "the sequencer is of " + sequencer.path() + ", and not of " + lock);
    }
    // The order of requests does not rest on this answer. It keeps out forgeries, and stands in for marks that a restart forgot.
    if (mustAsk(sequencer)) {
      cell.check(sequencer);
    }
    return enter(sequencer);
  }

  private synchronized boolean mustAsk(Sequencer s) {
    refuseIfOutranked(s);
    boolean isKnown = disk != null && (s.equals(marks.latest()) || knownShared.contains(s));
    return cell != null && !isKnown;
  }

  private synchronized Request enter(Sequencer s) throws InterruptedException {
    refuseIfOutranked(s);
    raise(marks.after(s));
    while (running.stream().anyMatch(Request::isOvertaken)) {
      wait();
      refuseIfOutranked(s);
    }
    save();
    if (!s.shared() || knownShared.size() == MAX_SHARED) {
      knownShared.clear();
    }
    if (s.shared()) {
      knownShared.add(s);
    }
    var request = new Request(s);
    running.add(request);
    return request;
  }

  private void refuseIfOutranked(Sequencer s) {
    if (closed) {
      throw new BastionException(Kind.CLOSED, "the fence admits no more requests");
    }
    if (marks.outrank(s)) {
      throw new BastionException(Kind.STALE, "number " + Long.toUnsignedString(s.number()) + " of " + lock + " is not that of its latest holder");
    }
  }

  private void raise(Marks higher) {
    if (!higher.equals(marks)) {
      marks = higher;
      running.stream().filter(request -> higher.outrank(request.sequencer)).forEach(request -> request.overtaken.complete(null));
      notifyAll();
    }
  }

  private void save() {
    if (disk != null && !saved.equals(marks)) {
      try {
        disk.save(marks);
      } catch (IOException e) {
        throw new BastionException(Kind.UNAVAILABLE, "the fence cannot save its marks: " + e, e, false);
      }
      saved = marks;
    }
  }

  /** Lets another fence use the directory. Call it only when no request is running. */
  @Override
  public synchronized void close() throws IOException {
    boolean wasOpen = !closed;
    closed = true;
    notifyAll();
    if (wasOpen && disk != null) {
      disk.close();
    }
  }
}
