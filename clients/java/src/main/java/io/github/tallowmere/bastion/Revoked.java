package io.github.tallowmere.bastion;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the file revoked, in each form that a server takes. It goes by the number, whoever issued it, so it may refuse more servers than the Go client does. */
final class Revoked {
  /** A number of so many digits in hex was drawn at random. */
  private static final int UNIQUE_DIGITS = 13;

  /** A number of so many digits, and no letters, is taken in both bases. The wrong reading names no certificate. */
  private static final Pattern SPARSE = Pattern.compile("0*[1-9][0-9]{6,}");

  private static final Pattern LABEL = Pattern.compile("^[\"']?serial(?:[ _]?number)?[\"']? *[=:] *");
  private static final Pattern BOTH_BASES = Pattern.compile("^[0-9]+ *\\((0x[0-9a-f]+)\\)");
  private static final Pattern SPACED_BYTES = Pattern.compile("^[0-9a-f]{2}(?: [0-9a-f]{2}){7,}(?= |$)");
  private static final Pattern NUMBER = Pattern.compile("(?:0x)?[0-9a-f]+|[0-9a-f]{2}(?::[0-9a-f]{2})+|[0-9a-f]{2}(?:-[0-9a-f]{2}){3,}");
  private static final Pattern NOT_A_SERVER = Pattern.compile("bastion://[^/]+/(client|admin|backup)/.+");

  private Revoked() {}

  /** Returns the numbers that may be those of servers, or of their authorities. */
  static Set<BigInteger> serials(String text) throws GeneralSecurityException {
    var serials = new HashSet<BigInteger>();
    for (String line : text.lines().toList()) {
      var words = words(line);
      if (words.isEmpty()) {
        continue;
      }
      if (!hasSerial(line)) {
        throw new GeneralSecurityException("a line of revoked does not begin with a serial number in hex: " + line);
      }
      if (words.size() == 1 || !NOT_A_SERVER.matcher(words.get(1)).matches()) {
        addReadings(words.get(0), serials);
      }
      for (String word : words) {
        if (NUMBER.matcher(word).matches() && isUnique(inHex(word))) {
          addReadings(word, serials);
        }
      }
    }
    return serials;
  }

  private static void addReadings(String number, Set<BigInteger> serials) {
    serials.add(inHex(number));
    if (SPARSE.matcher(number).matches()) {
      serials.add(new BigInteger(number));
    }
  }

  static boolean hasSerial(String line) {
    var words = words(line);
    return !words.isEmpty() && NUMBER.matcher(words.get(0)).matches();
  }

  /** Splits a line so that its serial number is the first word. What is invisible does not count. */
  private static List<String> words(String line) {
    String seen = line.split("#", -1)[0].replaceAll("[\\x00\\p{Cf}]", "").replaceAll("(?U)[\\s\\x{fffd}]", " ").strip().toLowerCase(Locale.ROOT);
    seen = BOTH_BASES.matcher(LABEL.matcher(seen).replaceFirst("")).replaceFirst("$1 ");
    seen = SPACED_BYTES.matcher(seen).replaceFirst(bytes -> bytes.group().replace(" ", ""));
    return Stream.of(seen.split("[ ,;=|()\\[\\]\"'`\\x{2018}\\x{2019}\\x{201c}\\x{201d}]+"))
        .map(word -> word.replaceAll("^serial:|[.:]+$", ""))
        .filter(word -> !word.isEmpty())
        .toList();
  }

  private static BigInteger inHex(String number) {
    return new BigInteger(number.replaceAll("^0x|[:-]", ""), 16);
  }

  static boolean isUnique(BigInteger serial) {
    return serial.toString(16).length() >= UNIQUE_DIGITS;
  }
}
