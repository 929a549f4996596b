package stratum;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static stratum.Cluster.assertFails;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import stratum.StratumException.Kind;

class ConnectionsTest {
  private static final Duration BRIEF = Duration.ofSeconds(1);

  @Test
  void nodesThatAreRevokedAreLeftEvenOnceConnected(@TempDir Path certs) throws Exception {
    for (String file : List.of("ca.pem", "ca.key", "root.pem", "root.key")) {
      Files.copy(Cluster.CERTS.resolve(file), certs.resolve(file));
    }
    revoke("stranger", certs);
    try (Client client = Cluster.connect(certs, "root")) {
      client.createTable("revoked").get(Key.of("p", ""));
      revoke("n1", certs);
      Table table = client.withTimeout(BRIEF).table("revoked");
      await(() -> failureOf(() -> table.get(Key.of("p", ""))).contains("is revoked"));

      // An older list takes nothing back.
      Files.delete(certs.resolve("ca.crl"));
      Thread.sleep(2 * BRIEF.toMillis());
      assertFails(Kind.REFUSED, () -> table.get(Key.of("p", "")));
    }
    Files.writeString(certs.resolve("ca.crl"), "-----BEGIN X509 CRL-----\n");
    assertFails(Kind.INVALID, () -> Cluster.connect(certs, "root"));
  }

  @Test
  void clientsWithoutTheirCertificatesAreRefused() {
    assertFails(Kind.INVALID, () -> Cluster.connect(Cluster.CERTS, "nobody"));
    try (Client plain = Client.of(Cluster.NODES).withTimeout(BRIEF)) {
      assertFails(Kind.REFUSED, plain::listTables);
    }
  }

  @Test
  void routesThatHaveNotChangedAreNotSentAgain() throws Exception {
    try (Client client = Cluster.connect(Cluster.CERTS, "root")) {
      Table table = client.createTable("routed", 2);
      Routes routes = table.calls.routes();
      Routes.Known[] last = {routes.known};
      await(
          () -> {
            table.get(Key.of("p", ""));
            Routes.Known before = last[0];
            Routes.Known now = last[0] = routes.known;
            return now != before
                && now.routes().size() > 1
                && now.routes().stream().allMatch(it -> isAmong(it, before.routes()));
          });
    }
  }

  private static boolean isAmong(Object one, List<?> all) {
    return all.stream().anyMatch(it -> it == one);
  }

  private static void revoke(String name, Path certs) throws Exception {
    String file = Cluster.CERTS.resolve(name + ".pem").toString();
    String program = System.getenv("STRATUM_PROGRAM");
    ProcessBuilder command =
        new ProcessBuilder(program, "certs", "revoke", file, "--certs", certs.toString());
    Process revoking = command.redirectErrorStream(true).start();
    byte[] said = revoking.getInputStream().readAllBytes();
    assertEquals(0, revoking.waitFor(), new String(said, java.nio.charset.StandardCharsets.UTF_8));
  }

  private static String failureOf(Runnable call) {
    try {
      call.run();
      return "";
    } catch (StratumException error) {
      return error.getMessage();
    }
  }

  private static void await(BooleanSupplier isSo) throws InterruptedException {
    long deadline = Loop.deadlineAfter(Cluster.PATIENCE);
    while (!isSo.getAsBoolean()) {
      assertTrue(Loop.now() < deadline, "it never came true");
      Thread.sleep(50);
    }
  }
}
