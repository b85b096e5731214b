package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A directory with a Fence's marks, in one small file that is replaced whole. Only one Fence may use it at a time. */
final class MarkStore {
  /** The directories in use in this process. Opening and closing one's lock file a second time would unlock it. */
  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  private final Path dir;
  private final String lock;
  private FileChannel claim;

  private MarkStore(Path dir, String lock) {
    this.dir = dir;
    this.lock = lock;
  }

  static MarkStore open(Path dir, String lock) throws IOException {
    makeDurably(dir.toAbsolutePath());
    var store = new MarkStore(dir.toRealPath(), lock);
    if (!OPEN.add(store.dir)) {
      throw new IOException("another fence is using " + dir);
    }
    try {
      store.claim = FileChannel.open(store.dir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (store.claim.tryLock() == null) {
        throw new IOException("another fence is using " + dir);
      }
    } catch (IOException e) {
      store.close();
      throw e;
    }
    return store;
  }

  /** A crash that lost a directory's name would lose the marks. */
  private static void makeDurably(Path dir) throws IOException {
    var parent = dir.getParent();
    if (Files.notExists(parent)) {
      makeDurably(parent);
    }
    Files.createDirectories(dir);
    sync(parent);
  }

  Marks load() throws IOException {
    var file = dir.resolve("marks");
    if (Files.notExists(file)) {
      return begin();
    }
    String text = new String(Files.readAllBytes(file), UTF_8);
    try {
      String[] lines = text.split("\n");
      var marks = new Marks(Sequencer.parse(lines[1]), Long.parseUnsignedLong(lines[2]));
      if (encode(marks).equals(text) && marks.latest().path().equals(lock)) {
        sync(dir); // the last process may have died between its rename and its sync
        return marks;
      }
    } catch (BastionException | NumberFormatException | IndexOutOfBoundsException e) {
      // It gets the same advice.
    }
    throw new IOException(file + " is damaged, or not of the lock " + lock + "; delete it only once every former holder has stopped");
  }

  /** Writes marks that outrank no grant. A guard in Go takes no directory that has marks in another format. */
  private Marks begin() throws IOException {
    String grant = lock + ":exclusive:0:" + "0".repeat(16);
    var marks = new Marks(Sequencer.parse(grant + HexFormat.of().toHexDigits((int) Sequencer.checksum(grant))), 0);
    save(marks);
    return marks;
  }

  private static String encode(Marks marks) {
    String text = "bastion java fence 1\n" + marks.latest() + "\n" + Long.toUnsignedString(marks.exclusive()) + "\n";
    return text + Sequencer.checksum(text) + "\n";
  }

  void save(Marks marks) throws IOException {
    var next = dir.resolve("marks.next");
    Files.deleteIfExists(next); // if a sync of it has failed, what is written to it may never reach the disk
    try (var out = new FileOutputStream(next.toFile())) {
      out.write(encode(marks).getBytes(UTF_8));
      out.getFD().sync();
    }
    Files.move(next, dir.resolve("marks"), StandardCopyOption.ATOMIC_MOVE);
    sync(dir);
  }

  private static void sync(Path dir) throws IOException {
    try (var channel = FileChannel.open(dir)) {
      channel.force(true);
    }
  }

  void close() throws IOException {
    try {
      if (claim != null) {
        claim.close();
      }
    } finally {
      OPEN.remove(dir);
    }
  }
}
