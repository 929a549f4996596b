package stratum;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import stratum.table.v1.Code;
import stratum.table.v1.RoutesRequest;
import stratum.table.v1.TableStoreGrpc;

/** The nodes that a client was given, and those that routes have named. Times are milliseconds. */
final class Nodes {
  /**
   * So many nodes may be called for the first time because better ones fail, and then one in each
   * gap. That is enough for a few dead nodes. If all fail, more connections would only add load.
   */
  private static final int DETOURS_AT_ONCE = 8;

  private static final long DETOUR_GAP = 1000;

  /** Calls stay with their shards' replicas for so long, since no other can shorten a failover. */
  private static final long FAILOVER_TIME = 1000;

  /** Trouble that no call has met for so long is over. */
  private static final long TROUBLE_MEMORY = 5000;

  private static final long TLS_CHECK_GAP = 1000;
  private static final long PROBE_WAIT = 3000;

  final Loop loop = new Loop();

  /** How many calls have met an overload, and have not ended. */
  final AtomicInteger backingOff = new AtomicInteger();

  final List<String> seeds;
  final ClusterName cluster;

  /** It begins with the given ones, since only those are sure to be within reach. */
  private final Map<String, Node> known = new LinkedHashMap<>();

  private final Tls tls;
  private long detoursPaid = Loop.now();
  private long troubleBegan;
  private long troubleSeen = Loop.now() - TROUBLE_MEMORY;

  /** Without TLS, {@code tls} is null. */
  Nodes(List<String> seeds, Tls tls) {
    if (seeds.isEmpty() || !seeds.stream().allMatch(Node::isAddress)) {
      throw StratumException.invalid("give one or more nodes as host:port, instead of " + seeds);
    }
    this.tls = tls;
    this.seeds = seeds;
    cluster = new ClusterName(seeds);
    List<String> shuffled = new ArrayList<>(seeds);
    Collections.shuffle(shuffled);
    shuffled.forEach(this::at);
    if (tls != null) {
      followTls();
    }
  }

  synchronized Node at(String address) {
    return known.computeIfAbsent(address, it -> new Node(this, it));
  }

  /** For the message of any failure, which may tell of a restore. */
  void noteFailure(String address, String message) {
    String rival = cluster.noteFailure(address, message);
    if (rival != null) {
      followIfGone(rival, all().iterator());
    }
  }

  ChannelCredentials credentials() {
    return tls == null ? InsecureChannelCredentials.create() : tls.credentials();
  }

  /** The first usable one of a shard's replicas, or in the end of all, since any serves a call. */
  synchronized Node pick(List<Node> replicas, List<Node> tried) {
    List<Node> called = new ArrayList<>();
    for (Collection<Node> candidates : List.of(replicas, known.values())) {
      for (Node candidate : candidates) {
        if (candidate.isUsable(tried) && (candidate.wasCalled || mayDetour())) {
          candidate.wasCalled = true;
          return candidate;
        } else if (candidate.wasCalled) {
          called.add(candidate);
        }
      }
      if (!called.isEmpty() && replicas.stream().anyMatch(Node::isTrusted) && !mayLeaveShard()) {
        break;
      }
    }
    // A node is passed by only once it has been called, or once others have used up the detours.
    List<Node> trusted = called.stream().filter(Node::isTrusted).toList();
    List<Node> choices = trusted.isEmpty() ? called : trusted;
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  void close() {
    loop.close();
    loop.execute(() -> hangUp("the client is closed"));
  }

  /**
   * For a call that has run out of replicas. Another node would have to dial them on its behalf, so
   * that is left for trouble that outlasts a failover, and may be this client's own.
   */
  private boolean mayLeaveShard() {
    long now = Loop.now();
    if (now - troubleSeen >= TROUBLE_MEMORY) {
      troubleBegan = now;
    }
    troubleSeen = now;
    return now - troubleBegan >= FAILOVER_TIME;
  }

  private boolean mayDetour() {
    long now = Loop.now();
    long owed = Math.max(detoursPaid - now, 0) + DETOUR_GAP;
    if (owed > DETOUR_GAP * DETOURS_AT_ONCE) {
      return false;
    }
    detoursPaid = now + owed;
    return true;
  }

  private void followTls() {
    if (!loop.isClosed()) {
      loop.after(TLS_CHECK_GAP, this::followTls);
      if (tls.reload()) {
        hangUp("the certificates have changed");
      }
    }
  }

  private void hangUp(String why) {
    all().forEach(node -> node.hangUp(why));
  }

  private synchronized List<Node> all() {
    return List.copyOf(known.values());
  }

  /** Takes the rival's ID, unless a node answers to the old one. */
  private void followIfGone(String rival, Iterator<Node> unasked) {
    if (!unasked.hasNext()) {
      cluster.follow(rival);
      return;
    }
    // It names no table, so a node turns it down at once.
    RoutesRequest probe = RoutesRequest.getDefaultInstance();
    unasked
        .next()
        .ask(TableStoreGrpc.getRoutesMethod(), probe, Loop.now() + PROBE_WAIT)
        .whenComplete(
            (answer, error) -> {
              if (error instanceof AttemptFailed failed
                  && failed.code != Code.CODE_INVALID
                  && failed.code != Code.CODE_DENIED
                  && !loop.isClosed()) {
                followIfGone(rival, unasked);
              }
            });
  }
}
