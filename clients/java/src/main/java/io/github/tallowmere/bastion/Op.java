package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * One step of a transaction, such as {@code Op.write("/mode", "fast").ifGeneration(7)}. An Op never
 * changes: each of its methods returns another.
 */
public final class Op {
  private final Map<String, Object> fields;

  private Op(Map<String, Object> fields) {
    this.fields = fields;
  }

  private static Op of(String kind, String path) {
    return new Op(Map.of("kind", kind, "path", path));
  }

  private Op with(String name, Object value) {
    var copy = new HashMap<>(fields);
    copy.put(name, Objects.requireNonNull(value, name));
    return new Op(copy);
  }

  /** Writes a file, which it makes if need be. */
  public static Op write(String path, byte[] contents) {
    return of("WRITE", path).with("contents", contents.clone());
  }

  /** Writes a file, in UTF-8. */
  public static Op write(String path, String text) {
    return write(path, text.getBytes(UTF_8));
  }

  /** Makes a file, or fails with EXISTS. */
  public static Op create(String path, byte[] contents) {
    return of("CREATE", path).with("contents", contents.clone());
  }

  /** Makes a file whose path begins with the prefix, and sorts after those made so before. See {@link Committed#paths}. */
  public static Op createSequential(String prefix, byte[] contents) {
    return create(prefix, contents).with("sequential", true);
  }

  /** Makes a directory. With {@link #parents} it may be there already. */
  public static Op mkdir(String path) {
    return of("MKDIR", path);
  }

  /** Deletes a file or an empty directory. */
  public static Op delete(String path) {
    return of("DELETE", path);
  }

  /** Adds to the decimal number in a file. An absent or empty one has 0. See {@link Committed#sums}. */
  public static Op add(String path, long delta) {
    return of("ADD", path).with("delta", Long.toString(delta));
  }

  /** Replaces a node's ACL. */
  public static Op setAcl(String path, Acl acl) {
    return of("SET_ACL", path).with("acl", new Json().with("read", acl.read()).with("write", acl.write()).with("change", acl.change()));
  }

  /** Changes nothing, and only tests its conditions. */
  public static Op check(String path) {
    return of("CHECK", path);
  }

  /** Also makes the directories above that are missing. */
  public Op parents() {
    return with("parents", true);
  }

  /** Makes the file go with its session. Give such a step to {@link Session#commit}. */
  public Op ephemeral() {
    return with("ephemeral", true);
  }

  /** Fails with CONFLICT unless the node has this generation, or for 0 is absent. */
  public Op ifGeneration(long generation) {
    return with("ifGeneration", generation);
  }

  /** Fails with GONE unless the node is this instance. */
  public Op ifInstance(long instance) {
    return with("ifInstance", instance);
  }

  /** Fails with CONFLICT unless the node's ACL has this generation. */
  public Op ifAclGeneration(long generation) {
    return with("ifAclGeneration", generation);
  }

  /** Fails with STALE unless this grant stands at the moment of the change. */
  public Op ifHeld(Sequencer sequencer) {
    return with("ifHeld", sequencer.message());
  }

  boolean isEphemeral() {
    return fields.containsKey("ephemeral");
  }

  long checksum() {
    return fields.get("contents") instanceof byte[] contents ? Xxh64.sum(contents) : 0;
  }

  Json message() {
    var message = new Json();
    fields.forEach(message::with);
    return message;
  }
}
