package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import javax.net.ssl.SSLContext;

/** A client's latest credentials that can work. When they change, so does the context, and every connection is made again. */
final class Trust {
  private final Path dir; // null in the clear
  private Credentials credentials;
  private String complaint; // that was last logged
  private volatile SSLContext context;
  private volatile Instant expires;

  Trust(Path dir) {
    this.dir = dir == null ? null : dir.toAbsolutePath();
    try {
      if (dir != null) {
        takeUp(Credentials.read(dir));
      }
    } catch (Credentials.Unacceptable e) {
      throw new BastionException(Kind.PERMISSION, "the credentials in " + dir + ": " + e.getMessage(), e, false);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new BastionException(Kind.INVALID, "the credentials in " + dir + ": " + e + " ('bastion certs' makes them)", e, false);
    }
  }

  /** Returns null in the clear. */
  SSLContext context() {
    return context;
  }

  /** Returns why no server will take the client's own certificate, or null. */
  String ownFault() {
    return expires != null && Instant.now().isAfter(expires) ? "this client's certificate, in " + dir + ", expired at " + expires : null;
  }

  /** Takes up files that have been replaced. While they are unusable it keeps the old, but heeds what is newly revoked. */
  synchronized void reload() {
    try {
      try {
        takeUp(Credentials.read(dir));
        complaint = null;
      } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
        use(credentials.alsoRevoking(Credentials.readRevoked(dir)));
        throw e;
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      if (!e.toString().equals(complaint)) {
        complaint = e.toString();
        Threads.log(Level.WARNING, "keeping the earlier credentials of " + dir + ": " + e);
      }
    }
  }

  private void takeUp(Credentials next) throws IOException, GeneralSecurityException {
    if (next.equals(credentials)) {
      return;
    }
    if (credentials != null && !next.holder().equals(credentials.holder())) {
      throw new GeneralSecurityException("a client cannot change its principal");
    }
    var end = next.verifyOwn();
    use(next);
    expires = end;
  }

  private void use(Credentials next) throws IOException, GeneralSecurityException {
    if (!next.equals(credentials)) {
      context = next.context();
      credentials = next;
    }
  }
}
