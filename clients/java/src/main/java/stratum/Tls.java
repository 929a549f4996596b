package stratum;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRLException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Follows the files that {@code stratum certs client NAME} leaves in a folder. */
final class Tls {
  private static final String LIST = "X509 CRL";

  private final Path folder;
  private final String name;

  /** All that was ever listed, since an older list must not make a stolen key work again. */
  private final Set<NodeTrust.Serial> revoked = new HashSet<>();

  private List<String> lists = List.of();
  private List<String> pems;
  private NodeTrust trust;
  private ChannelCredentials credentials;

  Tls(Path folder, String name) {
    this.folder = folder;
    this.name = name;
    try {
      readLists();
      use(readPems());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException unfit) {
      throw StratumException.invalid("cannot use the certificates in " + folder + ": " + unfit);
    }
  }

  synchronized ChannelCredentials credentials() {
    return credentials;
  }

  /**
   * Says whether open connections must be checked again. Files that make no sense may be half
   * copied, so the old ones of their kind stay in use.
   */
  synchronized boolean reload() {
    int revokedBefore = revoked.size();
    attempt(this::readLists);
    ChannelCredentials before = credentials;
    attempt(
        () -> {
          List<String> latest = readPems();
          if (!latest.equals(pems)) {
            use(latest);
          }
        });
    if (revoked.size() > revokedBefore || trust.restsOnExpired()) {
      attempt(() -> use(pems));
    }
    return credentials != before;
  }

  private interface Step {
    void run() throws IOException, GeneralSecurityException;
  }

  private static void attempt(Step step) {
    try {
      step.run();
    } catch (IOException | GeneralSecurityException | IllegalArgumentException unfit) {
      System.getLogger("stratum").log(System.Logger.Level.WARNING, "certificates: " + unfit);
    }
  }

  private List<String> readPems() throws IOException {
    return List.of(read("ca.pem"), read(name + ".pem"), read(name + ".key"));
  }

  private void use(List<String> latest) throws IOException, GeneralSecurityException {
    List<X509Certificate> authorities = new ArrayList<>();
    for (String block : blocks(latest.get(0), "CERTIFICATE")) {
      authorities.add((X509Certificate) factory().generateCertificate(streamOf(block)));
    }
    NodeTrust next = new NodeTrust(authorities, Set.copyOf(revoked));
    ChannelCredentials made =
        TlsChannelCredentials.newBuilder()
            .keyManager(streamOf(latest.get(1)), streamOf(latest.get(2)))
            .trustManager(next)
            .build();
    // Only a channel reads the key. This one dials nothing.
    Grpc.newChannelBuilder("localhost:1", made).build().shutdownNow();
    pems = latest;
    trust = next;
    credentials = made;
  }

  /** No list's signature is checked: the files are trusted as the CA's own is. */
  private void readLists() throws IOException, GeneralSecurityException {
    List<String> latest = new ArrayList<>();
    for (String file : List.of("ca.crl", "ca.pem")) {
      boolean isListsOnly = file.equals("ca.crl");
      if (isListsOnly && Files.notExists(folder.resolve(file))) {
        continue;
      }
      String text = read(file);
      List<String> found = blocks(text, LIST);
      long marks = Pattern.compile(LIST + "-----").matcher(text).results().count();
      if (marks != 2L * found.size() || isListsOnly && found.isEmpty()) {
        throw new CRLException(file + " is empty, cut short or not PEM");
      }
      latest.addAll(found);
    }
    for (String block : latest.equals(lists) ? List.<String>of() : latest) {
      X509CRL list = (X509CRL) factory().generateCRL(streamOf(block));
      if (list.getRevokedCertificates() != null) {
        for (var entry : list.getRevokedCertificates()) {
          revoked.add(NodeTrust.Serial.of(list.getIssuerX500Principal(), entry.getSerialNumber()));
        }
      }
    }
    lists = latest;
  }

  private String read(String file) throws IOException {
    return Files.readString(folder.resolve(file), StandardCharsets.ISO_8859_1);
  }

  private static List<String> blocks(String text, String label) {
    String block = "(?s)-----BEGIN %1$s-----.*?-----END %1$s-----".formatted(label);
    return Pattern.compile(block).matcher(text).results().map(it -> it.group()).toList();
  }

  private static InputStream streamOf(String text) {
    return new ByteArrayInputStream(text.getBytes(StandardCharsets.ISO_8859_1));
  }

  private static CertificateFactory factory() throws GeneralSecurityException {
    return CertificateFactory.getInstance("X.509");
  }
}
