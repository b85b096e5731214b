package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The coding of HTTP/2's headers (RFC 7541), for a connection that has asked for no dynamic table. */
final class Hpack {
  /** The length of each symbol's Huffman code (appendix B). The code is canonical, so that defines it. */
  private static final int[] CODE_LENGTHS = {
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 28,
    6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10,
    13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6,
    15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28,
    20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24,
    22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23,
    26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27,
    20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26,
    30,
  };

  private static final int MAX_CODE_LENGTH = 30;
  private static final int[] SYMBOLS_BY_CODE =
      IntStream.range(0, CODE_LENGTHS.length).boxed().sorted(Comparator.comparing(symbol -> CODE_LENGTHS[symbol])).mapToInt(symbol -> symbol).toArray();
  private static final int[] CODES_OF_LENGTH =
      IntStream.rangeClosed(0, MAX_CODE_LENGTH).map(length -> (int) IntStream.of(CODE_LENGTHS).filter(other -> other == length).count()).toArray();

  /** Of the static table (appendix A), a client needs only the statuses and Retry-After. */
  private static final Map<Integer, String> STATUSES = Map.of(8, "200", 9, "204", 10, "206", 11, "304", 12, "400", 13, "404", 14, "500");

  private static final int RETRY_AFTER = 53;

  private Hpack() {}

  static void encode(ByteArrayOutputStream block, String name, String value) {
    block.write(0); // a literal, which is not indexed
    writeString(block, name);
    writeString(block, value);
  }

  private static void writeString(ByteArrayOutputStream block, String text) {
    block.write(Math.min(text.length(), 0x7f));
    for (int rest = text.length() - 0x7f; rest >= 0; rest = rest < 0x80 ? -1 : rest >> 7) {
      block.write(rest < 0x80 ? rest : rest | 0x80);
    }
    block.writeBytes(text.getBytes(ISO_8859_1));
  }

  static Map<String, String> decode(ByteBuffer block) throws IOException {
    var headers = new HashMap<String, String>();
    while (block.hasRemaining()) {
      int kind = block.get(block.position());
      if ((kind & 0x80) != 0) { // a whole entry of the table
        int index = readInteger(block, 0x7f);
        headers.put(nameAt(index), STATUSES.getOrDefault(index, ""));
      } else if ((kind & 0xe0) == 0x20) { // the dynamic table's new size
        readInteger(block, 0x1f);
      } else {
        int index = readInteger(block, (kind & 0x40) != 0 ? 0x3f : 0x0f);
        String name = index == 0 ? readString(block) : nameAt(index);
        headers.put(name, readString(block));
      }
    }
    return headers;
  }

  private static String nameAt(int index) {
    return STATUSES.containsKey(index) ? ":status" : index == RETRY_AFTER ? "retry-after" : "";
  }

  private static int readInteger(ByteBuffer block, int mask) throws IOException {
    int value = block.get() & mask;
    boolean more = value == mask;
    for (int shift = 0; more; shift += 7) {
      if (shift > 21) {
        throw new IOException("a header is too long");
      }
      int next = block.get();
      value += (next & 0x7f) << shift;
      more = (next & 0x80) != 0;
    }
    return value;
  }

  private static String readString(ByteBuffer block) throws IOException {
    boolean isCoded = (block.get(block.position()) & 0x80) != 0;
    int length = readInteger(block, 0x7f);
    if (length > block.remaining()) {
      throw new IOException("a header is cut short");
    }
    var bytes = new byte[length];
    block.get(bytes);
    return isCoded ? decodeHuffman(bytes) : new String(bytes, ISO_8859_1);
  }

  private static String decodeHuffman(byte[] bytes) {
    var text = new StringBuilder();
    int length = 0;
    int offset = 0; // of the bits so far, from the first code of that length
    int shorter = 0; // how many codes are
    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      offset = offset << 1 | bytes[bit / 8] >> (7 - bit % 8) & 1;
      int count = CODES_OF_LENGTH[++length];
      if (offset < count) {
        text.append((char) SYMBOLS_BY_CODE[shorter + offset]);
        length = 0;
        offset = 0;
        shorter = 0;
      } else {
        offset -= count;
        shorter += count;
      }
    }
    return text.toString();
  }
}
