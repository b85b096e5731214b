package io.github.tallowmere.bastion;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A message in protobuf's JSON form: bytes are in base64, 64-bit numbers are strings, and what is
 * zero is left out. The JDK has no JSON, and a library for it would be this one's only dependency.
 */
final class Json {
  private final Map<String, Object> fields = new HashMap<>();

  /** Sets a field, unless the value is null. A Long is unsigned. */
  Json with(String name, Object value) {
    if (value != null) {
      fields.put(name, value);
    }
    return this;
  }

  String text(String name) {
    return (String) fields.getOrDefault(name, "");
  }

  boolean flag(String name) {
    return (Boolean) fields.getOrDefault(name, false);
  }

  long unsigned(String name) {
    return Long.parseUnsignedLong((String) fields.getOrDefault(name, "0"));
  }

  byte[] bytes(String name) {
    return Base64.getDecoder().decode(text(name));
  }

  Duration duration(String name) {
    return Duration.parse("PT" + fields.getOrDefault(name, "0s"));
  }

  Json object(String name) {
    return (Json) fields.getOrDefault(name, new Json());
  }

  <T> List<T> list(String name, Class<T> type) {
    return ((List<?>) fields.getOrDefault(name, List.of())).stream().map(type::cast).toList();
  }

  @Override
  public String toString() {
    var out = new StringBuilder();
    print(out, this);
    return out.toString();
  }

  private static void print(StringBuilder out, Object value) {
    if (value instanceof Json object) {
      out.append('{');
      String separator = "";
      for (var field : object.fields.entrySet()) {
        quote(out.append(separator), field.getKey());
        print(out.append(':'), field.getValue());
        separator = ",";
      }
      out.append('}');
    } else if (value instanceof List<?> list) {
      out.append('[');
      for (int i = 0; i < list.size(); i++) {
        print(out.append(i == 0 ? "" : ","), list.get(i));
      }
      out.append(']');
    } else if (value instanceof String text) {
      quote(out, text);
    } else if (value instanceof Long number) {
      quote(out, Long.toUnsignedString(number));
    } else if (value instanceof byte[] bytes) {
      out.append('"').append(Base64.getEncoder().encodeToString(bytes)).append('"');
    } else if (value instanceof Duration d) {
      quote(out, d.getSeconds() + "." + String.valueOf(1_000_000_000 + d.getNano()).substring(1) + "s");
    } else {
      out.append(value);
    }
  }

  /** Escapes surrogates too, so that the cell refuses a lone one, where an encoder would make a '?' of it. */
  private static void quote(StringBuilder out, String text) {
    out.append('"');
    for (char c : text.toCharArray()) {
      if (c < ' ' || c == '"' || c == '\\' || Character.isSurrogate(c)) {
        out.append("\\u").append(Integer.toHexString(0x10000 + c), 1, 5);
      } else {
        out.append(c);
      }
    }
    out.append('"');
  }

  /** Throws IllegalArgumentException unless the text is one whole object. */
  static Json parse(String text) {
    var parser = new Parser(text);
    try {
      if (parser.value(0) instanceof Json object && text.substring(parser.at).isBlank()) {
        return object;
      }
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("the JSON is cut short", e);
    }
    throw new IllegalArgumentException("it is not one JSON object");
  }

  /** Keeps numbers as their text. */
  private static final class Parser {
    private static final int MAX_DEPTH = 32;

    private final String text;
    private int at;

    Parser(String text) {
      this.text = text;
    }

    Object value(int depth) {
      require(depth < MAX_DEPTH);
      if (take('{')) {
        var object = new Json();
        for (boolean first = true; hasNext('}', first); first = false) {
          require(take('"'));
          String name = restOfString();
          require(take(':'));
          object.with(name, value(depth + 1));
        }
        return object;
      }
      if (take('[')) {
        var list = new ArrayList<Object>();
        while (hasNext(']', list.isEmpty())) {
          list.add(value(depth + 1));
        }
        return list;
      }
      return take('"') ? restOfString() : word();
    }

    private boolean hasNext(char end, boolean first) {
      if (take(end)) {
        return false;
      }
      require(first || take(','));
      return true;
    }

    private Object word() {
      int start = at;
      while (",]} \t\r\n".indexOf(text.charAt(at)) < 0) {
        at++;
      }
      require(at > start);
      String word = text.substring(start, at);
      return switch (word) {
        case "true" -> Boolean.TRUE;
        case "false" -> Boolean.FALSE;
        case "null" -> null;
        default -> word;
      };
    }

    private String restOfString() {
      var out = new StringBuilder();
      int start = at;
      for (char c = text.charAt(at++); c != '"'; c = text.charAt(at++)) {
        if (c == '\\') {
          out.append(text, start, at - 1).append(escaped());
          start = at;
        }
      }
      String rest = text.substring(start, at - 1);
      return out.isEmpty() ? rest : out.append(rest).toString();
    }

    private char escaped() {
      char c = text.charAt(at++);
      if (c != 'u') {
        return "\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(c));
      }
      at += 4;
      return (char) Integer.parseInt(text, at - 4, at, 16);
    }

    private boolean take(char c) {
      while (text.charAt(at) <= ' ') {
        at++;
      }
      boolean found = text.charAt(at) == c;
      at += found ? 1 : 0;
      return found;
    }

    private void require(boolean ok) {
      if (!ok) {
        throw new IllegalArgumentException("the JSON is malformed at " + at);
      }
    }
  }
}
