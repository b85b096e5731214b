package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.util.List;

/**
 * The programs that are alive, in any language, by their addresses. A group is a directory, and a member is an
 * empty ephemeral file there named ADDRESS@SUFFIX.
 */
public final class Group {
  private final Client client;
  private final String dir;

  /** Names the group at a directory, which a member makes if need be. */
  public Group(Client client, String dir) {
    this.client = client;
    this.dir = dir;
  }

  /** Adds an address, such as "10.0.0.7:9000", until it leaves or the client is closed. If this fails it leaves no member behind. */
  public Member join(String address) throws InterruptedException {
    if (address.isEmpty() || address.contains("/")) {
      throw new BastionException(Kind.INVALID, "the address \"" + address + "\" must not be empty or hold a slash; give HOST:PORT");
    }
    return Member.join(client, dir, address);
  }

  /** Returns the addresses at one moment during the call, sorted and each once. A group that was never made is empty. */
  public List<String> members() throws InterruptedException {
    return membersIn(client.listIfPresent(dir, Listing.ABSENT));
  }

  /** Returns a watch of the addresses. */
  public Watch<List<String>> watch() {
    return client.watchChildren(dir).map(Group::membersIn);
  }

  private static List<String> membersIn(Listing listing) {
    return listing.entries().stream()
        .filter(entry -> entry.ephemeral() && entry.name().lastIndexOf('@') > 0)
        .map(entry -> entry.name().substring(0, entry.name().lastIndexOf('@')))
        .distinct()
        .sorted(Listing::compareNames)
        .toList();
  }
}
