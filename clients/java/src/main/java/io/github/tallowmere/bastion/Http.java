package io.github.tallowmere.bastion;

import io.github.tallowmere.bastion.BastionException.Kind;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Date;
import javax.net.ssl.SSLContext;

/**
 * A client's connections, under its latest credentials. They are in HTTP/1.1, so a call that is given
 * up takes its connection with it. In HTTP/2 all later calls would share one that has gone silent.
 */
final class Http {
  /** Clients in the clear share their connections, since an HttpClient has threads and cannot be closed. */
  private static final class Clear {
    static final HttpClient CLIENT = builder().build();
  }

  private final Path dir; // null in the clear
  private Credentials credentials;
  private volatile HttpClient client;

  Http(Path dir) {
    this.dir = dir == null ? null : dir.toAbsolutePath();
    try {
      credentials = dir == null ? null : Credentials.read(dir);
      client = dir == null ? Clear.CLIENT : secured(credentials.context());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new BastionException(Kind.INVALID, "the credentials in " + dir + ": " + e + " ('bastion certs' makes them)", e, false);
    }
  }

  private static HttpClient.Builder builder() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY).executor(Runnable::run);
  }

  private static HttpClient secured(SSLContext context) {
    return builder().sslContext(context).build();
  }

  /** Returns an object that is replaced when the connections made so far are no longer to be trusted. */
  Object trust() {
    return client;
  }

  HttpResponse<byte[]> send(HttpRequest request) throws IOException, InterruptedException {
    var used = client;
    var response = used.send(request, HttpResponse.BodyHandlers.ofByteArray());
    var tls = response.sslSession();
    if (tls.isPresent() && ((X509Certificate) tls.get().getPeerCertificates()[0]).getNotAfter().before(new Date())) {
      dropConnections(used);
      throw new IOException("the certificate that it showed on this connection has expired");
    }
    return response;
  }

  private synchronized void dropConnections(HttpClient used) {
    if (client == used) {
      client = secured(used.sslContext());
    }
  }

  /** Takes up files that have been replaced. While they are unusable it keeps the old, but heeds what is newly revoked. */
  synchronized void reload() {
    try {
      try {
        use(Credentials.read(dir));
      } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
        use(credentials.alsoRevoking(Credentials.readRevoked(dir)));
        throw e;
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      Threads.log(Level.DEBUG, "keeping the earlier credentials of " + dir + ": " + e);
    }
  }

  private void use(Credentials next) throws IOException, GeneralSecurityException {
    if (next.equals(credentials)) {
      return;
    }
    if (!next.holder().equals(credentials.holder())) {
      throw new GeneralSecurityException("a client cannot change its principal");
    }
    client = secured(next.context());
    credentials = next;
  }
}
