package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** A HOST:PORT that the application gave, and the IP addresses that it last had. No call waits for a name server once it has any. */
final class Address {
  private static final Pattern FORM = Pattern.compile("([\\w.-]{1,253}|\\[[\\w:.%-]+]):([0-9]{1,5})");
  private static final Pattern LITERAL = Pattern.compile("[0-9.]+|\\[.*");

  final String host;
  final boolean isAgent;
  private final int port;
  private volatile List<InetSocketAddress> known = List.of();
  private volatile String trouble = "its name has yet to be found";
  private volatile boolean hasBeenLookedUp;
  private boolean isLookingUp;
  private long lookedUpAt;

  Address(String text, boolean isAgent) {
    var parts = FORM.matcher(text);
    this.port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
    if (port == 0 || port >= 1 << 16) {
      throw new BastionException(Kind.INVALID, "\"" + text + "\" is not HOST:PORT");
    }
    this.host = parts.group(1);
    this.isAgent = isAgent;
    if (isLiteral() && !lookUp()) {
      throw new BastionException(Kind.INVALID, "\"" + text + "\" is not HOST:PORT");
    }
  }

  boolean isLiteral() {
    return LITERAL.matcher(host).matches();
  }

  List<InetSocketAddress> known() {
    return known;
  }

  boolean hasBeenLookedUp() {
    return hasBeenLookedUp;
  }

  /** Says why it has no IP address. */
  BastionException trouble() {
    return new BastionException(Kind.UNAVAILABLE, host + ":" + port + ": " + trouble);
  }

  /** Begins a look-up, unless one is under way or the last is younger than maxAge. That then runs the action. */
  synchronized void refresh(long maxAge, Runnable then) {
    if (isLookingUp || hasBeenLookedUp && Clock.SYSTEM.steady() - lookedUpAt < maxAge || isLiteral()) {
      return;
    }
    Threads.execute(() -> {
      try {
        lookUp();
        then.run();
      } finally {
        noteLookedUp();
      }
    });
    isLookingUp = true;
  }

  private synchronized void noteLookedUp() {
    isLookingUp = false;
    hasBeenLookedUp = true;
    lookedUpAt = Clock.SYSTEM.steady();
  }

  /** Keeps what it knew if it fails. */
  private boolean lookUp() {
    try {
      var found = new ArrayList<>(Arrays.stream(InetAddress.getAllByName(host)).map(ip -> new InetSocketAddress(ip, port)).toList());
      Collections.shuffle(found); // so that a fleet spreads itself
      known = List.copyOf(found);
      return true;
    } catch (UnknownHostException e) {
      trouble = e.toString();
      return false;
    }
  }
}
