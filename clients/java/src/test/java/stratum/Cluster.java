package stratum;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.function.Executable;
import stratum.StratumException.Kind;

/** The cluster that stratum/tests/processes/clients/java.rs starts for these tests. */
final class Cluster {
  static final String NODES = System.getenv("STRATUM_NODES");
  static final Path CERTS = Path.of(System.getenv("STRATUM_CERTS"));

  /** The machine may be busy. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private Cluster() {}

  static Client connect(Path certs, String name) {
    return Client.of(NODES, certs, name).withTimeout(PATIENCE);
  }

  /** A write whose first attempt timed out must say that its outcome is unknown, so it repeats. */
  static void assertFails(Kind kind, Executable call) {
    assertNotEquals(Kind.OUTCOME_UNKNOWN, kind);
    long deadline = Loop.deadlineAfter(PATIENCE);
    StratumException error;
    do {
      error = assertThrows(StratumException.class, call);
    } while (error.kind() == Kind.OUTCOME_UNKNOWN && Loop.now() < deadline);
    assertEquals(kind, error.kind(), error.getMessage());
  }
}
