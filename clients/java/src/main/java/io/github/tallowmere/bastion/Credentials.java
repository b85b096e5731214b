package io.github.tallowmere.bastion;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** One reading of a directory that 'bastion certs issue' made. docs/security.md has the rules. */
record Credentials(String authorities, String certificate, String key, String revoked) {
  private static final Pattern IDENTITY = Pattern.compile("bastion://([^/]+)/([a-z]+)/(.+)");
  private static final int URI_NAME = 6; // among a certificate's alternative names

  static Credentials read(Path dir) throws IOException {
    return new Credentials(text(dir.resolve("ca.crt")), text(dir.resolve("tls.crt")), text(dir.resolve("tls.key")), readRevoked(dir));
  }

  static String readRevoked(Path dir) throws IOException {
    return Files.notExists(dir.resolve("revoked")) ? "" : text(dir.resolve("revoked"));
  }

  private static String text(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8).replace("\ufeff", "");
  }

  /** Returns these with the further revocations that can be read in a text. */
  Credentials alsoRevoking(String text) {
    var known = revoked.lines().map(String::strip).toList();
    var added = text.lines().map(String::strip).filter(line -> Revoked.hasSerial(line) && !known.contains(line));
    return new Credentials(authorities, certificate, key, added.reduce(revoked, (all, line) -> all + "\n" + line));
  }

  /** Returns the URI that names the holder. */
  String holder() throws GeneralSecurityException {
    return identity(certificates(certificate, "tls.crt").get(0)).toString();
  }

  /** The holder's own certificate is one that no server would take. */
  static final class Unacceptable extends GeneralSecurityException {
    private static final long serialVersionUID = 1;

    Unacceptable(String why, Throwable cause) {
      super("tls.crt " + why, cause);
    }
  }

  /** Holds the holder's certificate to the rules that servers will, and returns when it expires. */
  Instant verifyOwn() throws GeneralSecurityException, IOException {
    var chain = ownChain(ownKey()).toArray(X509Certificate[]::new);
    var end = Stream.of(chain).map(shown -> shown.getNotAfter().toInstant()).min(Instant::compareTo).orElseThrow();
    if (Instant.now().isAfter(end)) {
      throw new Unacceptable("expired at " + end, null);
    }
    var signatures = signatures();
    try {
      signatures.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
    } catch (CertificateException e) {
      throw new Unacceptable("does not pass under ca.crt: " + e.getMessage(), e);
    }
    if (Revoked.isUnique(chain[0].getSerialNumber()) && Revoked.serials(revoked).contains(chain[0].getSerialNumber())) {
      throw new Unacceptable("has been revoked", null);
    }
    return end;
  }

  private X509TrustManager signatures() throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    for (var authority : certificates(authorities, "ca.crt")) {
      store.setCertificateEntry("authority" + store.size(), authority);
    }
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    return (X509TrustManager) trust.getTrustManagers()[0];
  }

  SSLContext context() throws GeneralSecurityException, IOException {
    String cell = identity(certificates(certificate, "tls.crt").get(0)).cell();
    var servers = new ServerCheck(signatures(), cell, Revoked.serials(revoked));
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(keyManagers(), new TrustManager[] {servers}, null);
    return context;
  }

  private PrivateKey ownKey() throws GeneralSecurityException {
    var keys = pem(key, "PRIVATE KEY");
    if (keys.isEmpty()) {
      throw new GeneralSecurityException("tls.key must hold an unencrypted key in PKCS #8; 'openssl pkey' converts others");
    }
    String algorithm = certificates(certificate, "tls.crt").get(0).getPublicKey().getAlgorithm();
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(keys.get(0)));
  }

  private List<X509Certificate> ownChain(PrivateKey own) throws GeneralSecurityException {
    var chain = certificates(certificate, "tls.crt");
    if (matches(own, chain.get(0))) {
      return chain;
    }
    // A renewal that was cut short has replaced only the key, whose file has its certificate too.
    var spare = certificates(key, "tls.key, which is not the key of tls.crt,");
    if (!matches(own, spare.get(0)) || !identity(spare.get(0)).equals(identity(chain.get(0)))) {
      throw new GeneralSecurityException("tls.key is not the key of tls.crt");
    }
    return spare;
  }

  private KeyManager[] keyManagers() throws GeneralSecurityException, IOException {
    var own = ownKey();
    var chain = ownChain(own);
    var store = KeyStore.getInstance("JKS"); // PKCS12 would spend long encrypting a key that never leaves memory
    store.load(null, null);
    store.setKeyEntry("own", own, new char[0], chain.toArray(X509Certificate[]::new));
    var factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, new char[0]);
    return factory.getKeyManagers();
  }

  private static boolean matches(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
    var signature = Signature.getInstance(switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> key.getAlgorithm();
    });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signed);
  }

  /** Reads as a server does: a block counts only if its markers have whole lines, and all between them is base64. */
  static List<byte[]> pem(String text, String label) {
    String marker = "^-----%s " + label + "-----[ \\t]*$";
    var blocks = Pattern.compile(marker.formatted("BEGIN") + "([A-Za-z0-9+/=\\s]*)" + marker.formatted("END"), Pattern.MULTILINE).matcher(text);
    return blocks.results().map(block -> Base64.getMimeDecoder().decode(block.group(1))).toList();
  }

  private static List<X509Certificate> certificates(String text, String file) throws CertificateException {
    var found = new ArrayList<X509Certificate>();
    for (byte[] der : pem(text, "CERTIFICATE")) {
      found.add((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der)));
    }
    if (found.isEmpty()) {
      throw new CertificateException(file + " holds no certificate in PEM");
    }
    return found;
  }

  private record Identity(String cell, String role, String name) {}

  private static Identity identity(X509Certificate certificate) throws CertificateException {
    var ours = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
        .filter(name -> name.get(0).equals(URI_NAME))
        .map(name -> (String) name.get(1))
        .filter(uri -> uri.startsWith("bastion:"))
        .toList();
    var parts = IDENTITY.matcher(ours.size() == 1 ? ours.get(0) : "");
    if (!parts.matches()) {
      throw new CertificateException("a certificate must have exactly one URI of the form bastion://CELL/ROLE/NAME");
    }
    return new Identity(parts.group(1), parts.group(2), parts.group(3));
  }

  @Override
  public String toString() {
    return "Credentials"; // never the key
  }

  /** Accepts any proxy or replica of our cell, at any address: a host name would prove nothing more. */
  private static final class ServerCheck extends X509ExtendedTrustManager {
    private final X509TrustManager signatures;
    private final String cell;
    private final Set<BigInteger> revoked;

    ServerCheck(X509TrustManager signatures, String cell, Set<BigInteger> revoked) {
      this.signatures = signatures;
      this.cell = cell;
      this.revoked = revoked;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
      signatures.checkServerTrusted(chain, type);
      var server = identity(chain[0]);
      if (!server.cell().equals(cell) || !List.of("proxy", "replica").contains(server.role())) {
        throw new CertificateException("it is not a proxy or replica of cell " + cell + ", but " + server);
      }
      for (var shown : chain) {
        if (revoked.contains(shown.getSerialNumber()) || hasRevokedIssuer(shown)) {
          throw new CertificateException("its certificate has been revoked, or its authority's has");
        }
      }
    }

    // A server need not show an authority that is in ca.crt.
    private boolean hasRevokedIssuer(X509Certificate shown) {
      return List.of(getAcceptedIssuers()).stream().anyMatch(
          authority -> revoked.contains(authority.getSerialNumber()) && authority.getSubjectX500Principal().equals(shown.getIssuerX500Principal()));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
      throw new CertificateException("a client takes no connections");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return signatures.getAcceptedIssuers();
    }
  }
}
