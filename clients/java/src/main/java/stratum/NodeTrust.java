package stratum;

import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.security.auth.x500.X500Principal;

/** Accepts a server that the CAs vouch for, if it is a node and nothing above it is revoked. */
final class NodeTrust extends X509ExtendedTrustManager {
  private final List<X509Certificate> authorities;
  private final Set<Serial> revoked;
  private final X509ExtendedTrustManager usual;

  /** When the first of the certificates expires that a connection may rest on. */
  private final AtomicLong firstEnd = new AtomicLong(Long.MAX_VALUE);

  record Serial(X500Principal issuer, BigInteger number) {
    /** {@code stratum certs revoke} lists a negative number as the positive one with its bytes. */
    static Serial of(X500Principal issuer, BigInteger number) {
      return new Serial(issuer, new BigInteger(1, number.toByteArray()));
    }
  }

  NodeTrust(List<X509Certificate> authorities, Set<Serial> revoked)
      throws GeneralSecurityException, IOException {
    if (authorities.isEmpty()) {
      throw new CertificateException("ca.pem has no certificate");
    }
    this.authorities = authorities;
    this.revoked = revoked;
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    List<X509Certificate> intermediates =
        authorities.stream().filter(it -> !hasKeyOfRoot(it)).toList();
    // Java would take one for an anchor even if it, or one above it, has expired.
    for (X509Certificate authority : authorities) {
      if (restOn(endOfPath(authority, intermediates))) {
        anchors.setCertificateEntry("ca-" + anchors.size(), authority);
      }
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(anchors);
    usual = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }

  boolean restsOnExpired() {
    return System.currentTimeMillis() > firstEnd.get();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] shown, String type, SSLEngine engine)
      throws CertificateException {
    usual.checkServerTrusted(shown, type, engine);
    if (!isNode(shown[0])) {
      throw new CertificateException("it is no node, but " + shown[0].getSubjectX500Principal());
    }
    checkRevocations(shown);
    Stream.of(shown).forEach(it -> restOn(it.getNotAfter().getTime()));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] shown, String type, Socket socket)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] shown, String type) throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] shown, String type, SSLEngine engine)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] shown, String type, Socket socket)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] shown, String type) throws CertificateException {
    throw unused();
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return usual.getAcceptedIssuers();
  }

  /** Says whether that time has yet to come. */
  private boolean restOn(long end) {
    boolean isCurrent = end > System.currentTimeMillis();
    if (isCurrent) {
      firstEnd.accumulateAndGet(end, Math::min);
    }
    return isCurrent;
  }

  /** Of the one through the others that lasts longest. */
  private static long endOfPath(X509Certificate lowest, List<X509Certificate> others) {
    List<X509Certificate> issuers = others.stream().filter(it -> hasIssued(it, lowest)).toList();
    List<X509Certificate> rest = others.stream().filter(it -> !issuers.contains(it)).toList();
    long above = issuers.stream().mapToLong(it -> endOfPath(it, rest)).max().orElse(Long.MAX_VALUE);
    return Math.min(lowest.getNotAfter().getTime(), above);
  }

  /** A root's dates are only its own word, and its copy that another has signed adds nothing. */
  private boolean hasKeyOfRoot(X509Certificate certificate) {
    return authorities.stream()
        .filter(it -> it.getSubjectX500Principal().equals(it.getIssuerX500Principal()))
        .anyMatch(root -> root.getPublicKey().equals(certificate.getPublicKey()));
  }

  /** A verified path would not do, since it ends at the first certificate that is in ca.pem. */
  private void checkRevocations(X509Certificate[] shown) throws CertificateException {
    List<X509Certificate> reached = new ArrayList<>(List.of(shown[0]));
    List<X509Certificate> others = Stream.concat(Stream.of(shown), authorities.stream()).toList();
    for (int index = 0; index < reached.size() && !revoked.isEmpty(); index++) {
      X509Certificate link = reached.get(index);
      if (revoked.contains(Serial.of(link.getIssuerX500Principal(), link.getSerialNumber()))) {
        throw new CertificateException("the node's certificate is revoked");
      }
      for (X509Certificate other : others) {
        // A root cannot revoke itself, and may have the serial number of something that it issued.
        if (!reached.contains(other) && hasIssued(other, link) && !hasIssued(other, other)) {
          reached.add(other);
        }
      }
    }
  }

  private static boolean hasIssued(X509Certificate authority, X509Certificate issued) {
    if (!authority.getSubjectX500Principal().equals(issued.getIssuerX500Principal())) {
      return false;
    }
    try {
      issued.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException otherKey) {
      return false;
    }
  }

  private static boolean isNode(X509Certificate certificate) throws CertificateException {
    try {
      LdapName subject = new LdapName(certificate.getSubjectX500Principal().getName());
      Rdn unit = new Rdn("OU", "stratum-node");
      return subject.getRdns().stream().anyMatch(it -> it.toString().equals(unit.toString()));
    } catch (InvalidNameException malformed) {
      throw new CertificateException(malformed);
    }
  }

  private static CertificateException unused() {
    return new CertificateException("this checks only servers, and needs the engine to do so");
  }
}
