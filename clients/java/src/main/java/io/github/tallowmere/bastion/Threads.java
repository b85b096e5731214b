package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.lang.System.Logger.Level;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The library's own threads. No work of the application's can hold them up, as it could the common pool's. */
final class Threads {
  private static final System.Logger LOG = System.getLogger("bastion");

  private static final ExecutorService POOL = Executors.newCachedThreadPool(work -> {
    var thread = new Thread(work, "bastion");
    thread.setDaemon(true);
    return thread;
  });

  private Threads() {}

  static <T> Future<T> start(Callable<T> work) {
    return POOL.submit(work);
  }

  /** Logs on another thread, since a handler may block. */
  static void log(Level level, String message) {
    POOL.execute(() -> LOG.log(level, message));
  }

  /** Waits for a change that goes on whatever becomes of the wait. */
  static <T> T await(Future<T> change, long deadline) throws InterruptedException {
    try {
      return change.get(deadline - Clock.SYSTEM.steady(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new BastionException(Kind.UNKNOWN_OUTCOME, "the cell has yet to confirm the change, which goes on");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof BastionException failure ? failure.rethrown() : new IllegalStateException(e.getCause());
    }
  }

  /** A wait for the cell. */
  interface Wait {
    void run() throws InterruptedException;
  }

  /** Lets go of something for a method named close, which cannot throw InterruptedException. A session's end lets go of everything. */
  static void closing(Wait letGo) {
    boolean interrupted = Thread.interrupted();
    try {
      letGo.run();
    } catch (InterruptedException e) {
      interrupted = true;
    } catch (BastionException e) {
      log(Level.DEBUG, "not confirmed: " + e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
