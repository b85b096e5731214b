package io.github.tallowmere.bastion;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;

/**
 * A directory's children at one moment.
 *
 * @param version rises whenever a child comes or goes; in a watch, 0 if there is no such directory
 * @param entries in the order of their names' bytes in UTF-8
 */
public record Listing(long version, List<Entry> entries) {
  static final Listing ABSENT = new Listing(0, List.of());

  /**
   * One child.
   *
   * @param name within the directory
   * @param dir whether it is a directory
   * @param ephemeral whether it goes with a session
   */
  public record Entry(String name, boolean dir, boolean ephemeral) {}

  /** Returns the children's names. */
  public List<String> names() {
    return entries.stream().map(Entry::name).toList();
  }

  static List<Entry> entriesOf(Json page) {
    return page.list("entries", Json.class).stream().map(e -> new Entry(e.text("name"), e.flag("dir"), e.flag("ephemeral"))).toList();
  }

  /** Returns this listing after the changes since its version. */
  Listing with(Json changes) {
    var come = entriesOf(changes);
    var replaced = new HashSet<>(changes.list("gone", String.class));
    come.forEach(entry -> replaced.add(entry.name()));
    var all = new ArrayList<>(entries);
    all.removeIf(entry -> replaced.contains(entry.name()));
    all.addAll(come);
    all.sort((a, b) -> compareNames(a.name(), b.name()));
    return new Listing(changes.unsigned("version"), List.copyOf(all));
  }

  /** Orders names as the cell does. String's own order differs beyond the first 65,536 characters. */
  static int compareNames(String a, String b) {
    int at = Arrays.mismatch(a.toCharArray(), b.toCharArray());
    if (at < 0 || at == a.length() || at == b.length()) {
      return a.length() - b.length();
    }
    return a.codePointAt(at) - b.codePointAt(at);
  }
}
