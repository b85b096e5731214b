package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** What the tests share. They need only a JDK, and cmd/bastion/java_test.go runs them. */
final class Expect {
  static final Duration LONG = Duration.ofSeconds(40);

  private Expect() {}

  interface Action {
    void run() throws Exception;
  }

  /** Runs each of a class's methods whose name begins with "test", all at once, and exits. */
  static void runAll(Object suite) {
    var tests = Stream.of(suite.getClass().getDeclaredMethods()).filter(method -> method.getName().startsWith("test"));
    var running = tests.map(method -> Threads.start(() -> {
      try {
        method.invoke(suite);
        System.out.println("ok " + method.getName());
        return true;
      } catch (InvocationTargetException e) {
        e.getCause().printStackTrace();
        return false;
      }
    })).toList();
    long failed = running.stream().filter(test -> {
      try {
        return !test.get();
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }).count();
    System.exit(failed > 0 || running.isEmpty() ? 1 : 0);
  }

  static void equal(Object got, Object want) {
    if (!Objects.equals(got, want)) {
      throw new AssertionError("got " + got + ", want " + want);
    }
  }

  static <T extends Exception> T throwsA(Class<T> type, Action action) {
    try {
      action.run();
    } catch (Exception e) {
      if (!type.isInstance(e)) {
        throw new AssertionError("want " + type, e);
      }
      return type.cast(e);
    }
    throw new AssertionError("it succeeded, want " + type);
  }

  static BastionException fails(Kind kind, Action action) {
    var e = throwsA(BastionException.class, action);
    if (e.kind() != kind) {
      throw new AssertionError("want " + kind, e);
    }
    return e;
  }

  static void eventually(Callable<Boolean> condition) throws Exception {
    for (long deadline = Clock.after(LONG); !condition.call(); Thread.sleep(10)) {
      equal(Clock.SYSTEM.steady() < deadline, true);
    }
  }
}
