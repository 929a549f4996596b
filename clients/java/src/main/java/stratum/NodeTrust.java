package stratum;

import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Date;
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
    // Java would take an expired one for an anchor all the same.
    for (X509Certificate authority : authorities) {
      if (restOn(authority)) {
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
    Stream.of(shown).forEach(this::restOn);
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

  /** Says whether it has yet to expire. */
  private boolean restOn(X509Certificate certificate) {
    boolean isCurrent = certificate.getNotAfter().after(new Date());
    if (isCurrent) {
      firstEnd.accumulateAndGet(certificate.getNotAfter().getTime(), Math::min);
    }
    return isCurrent;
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
