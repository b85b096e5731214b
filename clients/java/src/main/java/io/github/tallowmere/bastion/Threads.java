package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/**
 * The library's own threads. No work of the application's can hold them up, as it could the common pool's.
 * A moment without memory or threads delays their work, and ends none of it.
 */
final class Threads {
  private static final System.Logger LOG = System.getLogger("bastion");

  private static final ExecutorService POOL =
      new ThreadPoolExecutor(0, Integer.MAX_VALUE, 2, TimeUnit.SECONDS, new SynchronousQueue<>(), work -> daemon("bastion", work));

  /** Work for which no thread could be started. */
  private static final Queue<Runnable> BACKLOG = new ConcurrentLinkedQueue<>();

  private static final Workers LOGGER = new Workers(1);
  private static final int MAX_UNLOGGED = 1000;
  private static volatile long retryAt; // of the backlog

  private Threads() {}

  /** Work that goes on in the background. */
  interface Task {
    void run() throws InterruptedException, IOException;
  }

  private static Thread daemon(String name, Runnable work) {
    var thread = new Thread(work, name);
    thread.setDaemon(true);
    return thread;
  }

  /** Starts a thread for a task that lasts as long as its client. It runs that again if it fails, until it returns or is interrupted. */
  static Thread startOwn(String name, Task task) {
    var thread = daemon("bastion-" + name, () -> {
      try {
        persist(name, task);
      } catch (InterruptedException e) {
        // Its client has been closed.
      }
    });
    thread.start();
    return thread;
  }

  /** Runs a task, and again after any failure that is not the cell's answer. */
  static void persist(String name, Task task) throws InterruptedException {
    while (true) {
      try {
        task.run();
        return;
      } catch (BastionException e) {
        throw e;
      } catch (IOException | RuntimeException | Error e) {
        logFailure(name, e);
      }
      LockSupport.parkNanos(Clock.TICK);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  private static void logFailure(String name, Throwable failure) {
    try {
      log(Level.WARNING, "the library's " + name + " has failed, and goes on: " + failure);
    } catch (OutOfMemoryError e) {
      // The task matters more than the line.
    }
  }

  static <T> Future<T> start(Callable<T> work) {
    var task = new FutureTask<>(work);
    execute(task);
    return task;
  }

  /** Runs work on another thread, as soon as there can be one. */
  static void execute(Runnable work) {
    try {
      POOL.execute(work);
    } catch (OutOfMemoryError e) {
      retryAt = Clock.SYSTEM.steady() + Clock.TICK;
      BACKLOG.add(work);
    }
  }

  /** Each client's network calls this at least once a second. */
  static void startBacklog() {
    while (!BACKLOG.isEmpty() && Clock.SYSTEM.steady() >= retryAt) {
      var work = BACKLOG.poll();
      if (work != null) {
        execute(work);
      }
    }
  }

  /** Logs on another thread, since a handler may block. */
  static void log(Level level, String message) {
    if (LOGGER.queued() < MAX_UNLOGGED) {
      LOGGER.start(() -> {
        LOG.log(level, message);
        return null;
      });
    }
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
