package stratum;

import io.grpc.Metadata;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which cluster a client is for: the one that gave the first routes. A restore makes a new one at
 * the old addresses, but so does a removed node's machine that is used again. So only the seeds are
 * believed, only if most of them agree, and only if no known node still answers to the old ID.
 */
final class ClusterName {
  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("stratum-cluster", Metadata.ASCII_STRING_MARSHALLER);

  /** Begins a refusal, and has the node's own ID. */
  private static final Pattern FOREIGN_NODE =
      Pattern.compile("this node is of another cluster \\(([^)]*)\\)");

  /** So many seeds are enough, even if they are not most. A client asks only a few. */
  private static final int QUORUM_MAX = 3;

  /** The other cluster that each has said that it is of, or nothing. */
  private final Map<String, String> seeds = new HashMap<>();

  /** The seeds have agreed on these. One that has run beside the client's own is never taken. */
  private final Set<String> rivals = new HashSet<>();

  private volatile String id = "";

  ClusterName(List<String> addresses) {
    addresses.forEach(address -> seeds.put(address, ""));
  }

  static boolean isRefusal(String message) {
    return FOREIGN_NODE.matcher(message).lookingAt();
  }

  /** For every call. */
  Metadata headers() {
    Metadata headers = new Metadata();
    if (!id.isEmpty()) {
      headers.put(HEADER, id);
    }
    return headers;
  }

  /** For the ID that came with routes. */
  synchronized void learn(String told) {
    if (id.isEmpty()) {
      id = told;
    }
  }

  /** For any failure. Gives a cluster that the seeds have just agreed on, or null. */
  synchronized String noteFailure(String address, String message) {
    Matcher refusal = FOREIGN_NODE.matcher(message);
    String told = refusal.lookingAt() ? refusal.group(1) : "";
    if (told.isEmpty() || told.equals(id) || seeds.replace(address, told) == null) {
      return null;
    }
    int agreeing = Collections.frequency(seeds.values(), told);
    return agreeing >= Math.min(QUORUM_MAX, seeds.size() / 2 + 1) && rivals.add(told) ? told : null;
  }

  /** For when the old cluster is gone. */
  synchronized void follow(String rival) {
    if (rivals.contains(rival)) {
      rivals.clear();
      seeds.replaceAll((seed, said) -> "");
      id = rival;
    }
  }
}
