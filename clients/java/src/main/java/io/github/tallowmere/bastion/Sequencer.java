package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * The proof of one grant of a lock. Send its text with all that you do as the holder: it is the same
 * in every language, and is ASCII, so it can be the HTTP header {@code Bastion-Sequencer}.
 * Sequencers are ordered by their numbers.
 */
public final class Sequencer implements Comparable<Sequencer> {
  private static final Pattern FORM = Pattern.compile("(?s)((/.*):(exclusive|shared):(0|[1-9][0-9]{0,19}):[0-9a-f]{16})([0-9a-f]{8})");

  private final String text;
  private final String path;
  private final boolean shared;
  private final long number;

  private Sequencer(String text, String path, boolean shared, long number) {
    this.text = text;
    this.path = path;
    this.shared = shared;
    this.number = number;
  }

  /**
   * Reads a sequencer's text. It throws INVALID if that has been altered. Whether the grant still stands is
   * for {@link Client#check} to say.
   */
  public static Sequencer parse(String text) {
    try {
      String plain = text.startsWith("%") ? URLDecoder.decode(text, UTF_8) : text;
      var parts = FORM.matcher(plain);
      boolean isCanonical = text.equals(plain) || text.equals(escape(plain));
      if (isCanonical && parts.matches() && checksum(parts.group(1)) == Long.parseLong(parts.group(5), 16)) {
        return new Sequencer(escape(plain), parts.group(2), parts.group(3).equals("shared"), Long.parseUnsignedLong(parts.group(4)));
      }
    } catch (IllegalArgumentException e) {
      // It gets the same advice.
    }
    throw new BastionException(Kind.INVALID, "that is not a sequencer, or has been altered; pass it on exactly as it was given");
  }

  static long checksum(String text) {
    var crc = new CRC32();
    crc.update(text.getBytes(UTF_8));
    return crc.getValue();
  }

  private static String escape(String plain) {
    return plain.chars().allMatch(c -> c < 128) ? plain : URLEncoder.encode(plain, UTF_8).replace("*", "%2A").replace("%7E", "~");
  }

  /** Returns the path of the lock. */
  public String path() {
    return path;
  }

  /** Returns whether the lock is held in shared mode. */
  public boolean shared() {
    return shared;
  }

  /** Returns an unsigned number that is above that of every earlier grant in the cell. */
  public long number() {
    return number;
  }

  /** Returns the sequencer as an operation has it. */
  Json message() {
    int end = text.length() - 8;
    return new Json().with("path", path).with("shared", shared).with("number", number).with("tag", Long.parseUnsignedLong(text, end - 16, end, 16));
  }

  @Override
  public int compareTo(Sequencer other) {
    int order = Long.compareUnsigned(number, other.number);
    return order != 0 ? order : text.compareTo(other.text);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Sequencer s && text.equals(s.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  /** Returns the text that {@link #parse} reads. */
  @Override
  public String toString() {
    return text;
  }
}
