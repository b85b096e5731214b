package io.github.tallowmere.bastion;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs tasks in order on a bounded number of the library's threads. No task may wait for a later one. */
final class Workers {
  private final int limit;
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private int running;

  Workers(int limit) {
    this.limit = limit;
  }

  synchronized <T> Future<T> start(Callable<T> work) {
    var task = new FutureTask<>(work);
    queue.add(task);
    if (running < limit) {
      Threads.execute(this::drain);
      running++;
    }
    return task;
  }

  synchronized int queued() {
    return queue.size();
  }

  private void drain() {
    for (var task = next(); task != null; task = next()) {
      task.run();
    }
  }

  private synchronized Runnable next() {
    running -= queue.isEmpty() ? 1 : 0;
    return queue.poll();
  }
}
