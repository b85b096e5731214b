package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.tallowmere.bastion.BastionException.Kind;

/** A node's contents and metadata at one moment. */
public final class Node {
  private final Stat stat;
  private final byte[] contents;

  Node(String path, Json node) {
    stat = Stat.of(node.object("stat"));
    contents = node.bytes("contents");
    if (!stat.dir() && Xxh64.sum(contents) != stat.checksum()) {
      throw new BastionException(Kind.DAMAGED, "the contents of " + path + " were altered on their way; read them again");
    }
  }

  /** Returns the metadata. */
  public Stat stat() {
    return stat;
  }

  /** Returns a copy of the contents. */
  public byte[] bytes() {
    return contents.clone();
  }

  /** Returns the contents, taken for UTF-8. */
  public String text() {
    return new String(contents, UTF_8);
  }
}
