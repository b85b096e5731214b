package io.github.tallowmere.bastion;

import java.nio.file.Path;

/** Opens a durable fence of /l in a directory, and keeps it until it is killed. */
final class OpenFence {
  private OpenFence() {}

  public static void main(String[] args) throws Exception {
    try (var fence = Fence.durable("/l", Path.of(args[0]), null)) {
      System.out.println("opened " + fence);
      Thread.sleep(Long.MAX_VALUE);
    }
  }
}
