package io.github.tallowmere.bastion;

import java.time.Instant;

/**
 * A node's metadata. Its numbers are revisions of the whole cell: they rise, and never repeat.
 *
 * @param dir whether it is a directory
 * @param ephemeral whether it goes with the session that made it
 * @param instance when it was created
 * @param generation when its contents were last written
 * @param aclGeneration when its ACL was last set
 * @param checksum the XXH64 of a file's contents
 * @param size of those, in bytes
 * @param acl who may use it
 * @param created by the master's clock
 * @param modified by the master's clock
 * @param writer the principal that last wrote it
 */
public record Stat(
    boolean dir, boolean ephemeral, long instance, long generation, long aclGeneration, long checksum, int size,
    Acl acl, Instant created, Instant modified, String writer) {

  static Stat of(Json s) {
    var acl = s.object("acl");
    return new Stat(
        s.flag("dir"), s.flag("ephemeral"), s.unsigned("instance"), s.unsigned("generation"), s.unsigned("aclGeneration"),
        s.unsigned("checksum"), (int) s.unsigned("size"), new Acl(acl.text("read"), acl.text("write"), acl.text("change")),
        Instant.ofEpochMilli(s.unsigned("created")), Instant.ofEpochMilli(s.unsigned("modified")), s.text("writer"));
  }
}
