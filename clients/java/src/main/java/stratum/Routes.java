package stratum;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import stratum.table.v1.RoutesRequest;
import stratum.table.v1.RoutesResponse;
import stratum.table.v1.TableStoreGrpc;

/** Which nodes serve which part of a table. It is only a hint, so no call waits for it. */
final class Routes {
  /** Routes in use are fetched again at this age in milliseconds, or sooner if calls fail. */
  private static final long AGE_MAX = 1000;

  /** It doubles for as long as they go on failing. */
  private static final long AGE_MAX_IN_TROUBLE = 50;

  /** For calls that need the routes only to know of other nodes. */
  private static final long NODES_AGE_MAX = 10_000;

  private static final long FETCH_WAIT_MAX = 1000;

  /** So many reads in a row go to the same one of several readers, to share a batch. */
  private static final int READS_A_TURN = 32;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final Nodes nodes;
  private final String table;
  private final AtomicBoolean isFetching = new AtomicBoolean();
  private final AtomicInteger reads = new AtomicInteger();
  volatile Known known = new Known(List.of(), Loop.now() - 2 * AGE_MAX, 0);

  record Route(stratum.table.v1.Route message, List<Node> readers, List<Node> writers) {}

  /** The routes are in the order of their hashes. */
  record Known(List<Route> routes, long fetched, int fetchesInTrouble) {}

  Routes(Nodes nodes, String table) {
    this.nodes = nodes;
    this.table = table;
  }

  /** The best node for a call, of those that it has not tried. */
  Node pick(ByteString partition, Retry call) {
    long hash = HASHER.hashBytesToLong(partition.toByteArray());
    Route route = find(refresh(AGE_MAX, !call.tried.isEmpty()), hash);
    if (route == null || route.writers.isEmpty()) {
      return nodes.pick(List.of(), call.tried);
    }
    boolean isSpread = !call.changes && !route.readers.isEmpty();
    List<Node> best = isSpread ? route.readers : route.writers.subList(0, 1);
    int turn = isSpread ? reads.incrementAndGet() / READS_A_TURN : 0;
    for (int step = 0; step < best.size(); step++) {
      Node candidate = best.get(Math.floorMod(turn + step, best.size()));
      if (candidate.isUsable(call.tried)) {
        candidate.wasCalled = true;
        return candidate;
      }
    }
    // The second replica is outside the budget of detours, since a lost zone takes a third of all
    // shards' leaders at once, and it at most doubles the connections.
    if (route.writers.size() > 1 && !route.writers.get(0).isTrusted()) {
      route.writers.get(1).wasCalled = true;
    }
    return nodes.pick(route.writers, call.tried);
  }

  /** For a call that no route places. The routes still name the nodes to turn to. */
  void learnNodes() {
    refresh(NODES_AGE_MAX, false);
  }

  private static Route find(List<Route> routes, long hash) {
    int low = 0;
    for (int high = routes.size(); low < high; ) {
      int middle = (low + high) / 2;
      if (Long.compareUnsigned(routes.get(middle).message.getLastHash(), hash) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < routes.size() ? routes.get(low) : null;
  }

  /** Gives the routes that there are, and starts to fetch newer ones if it is time. */
  private List<Route> refresh(long usualAgeMax, boolean isInTrouble) {
    Known old = known;
    long ageMax = old.routes.isEmpty() ? AGE_MAX : usualAgeMax;
    if (isInTrouble) {
      ageMax = Math.min(ageMax, AGE_MAX_IN_TROUBLE << Math.min(old.fetchesInTrouble, 8));
    }
    if (Loop.now() - old.fetched > ageMax && isFetching.compareAndSet(false, true)) {
      fetch(old.routes, isInTrouble ? old.fetchesInTrouble + 1 : 0);
    }
    return old.routes;
  }

  /** It is sent only the routes that differ from the old ones. */
  private void fetch(List<Route> old, int fetchesInTrouble) {
    long[] digests = new long[Math.min(Long.SIZE, 2 * (int) Math.sqrt(old.size()))];
    for (Route route : old) {
      int slice = sliceOf(route, digests.length);
      digests[slice] = Hashing.xxh3_64(digests[slice]).hashBytesToLong(route.message.toByteArray());
    }
    RoutesRequest.Builder request = RoutesRequest.newBuilder().setTable(table);
    LongStream.of(digests).forEach(request::addKnown);
    Retry.ofRead(nodes, Loop.now() + FETCH_WAIT_MAX, FETCH_WAIT_MAX / 4)
        .ask(TableStoreGrpc.getRoutesMethod(), request.build())
        .thenApply(answer -> merge(old, digests.length, answer))
        .whenComplete(
            (routes, error) -> {
              known = new Known(error == null ? routes : old, Loop.now(), fetchesInTrouble);
              isFetching.set(false);
            });
  }

  private List<Route> merge(List<Route> old, int slices, RoutesResponse answer) {
    nodes.cluster.learn(answer.getCluster());
    List<Route> all = new ArrayList<>(old);
    all.removeIf(route -> (answer.getUnchanged() >>> sliceOf(route, slices) & 1) == 0);
    for (stratum.table.v1.Route route : answer.getRoutesList()) {
      all.add(new Route(route, resolve(route.getReadersList()), resolve(route.getWritersList())));
    }
    all.sort(Comparator.comparing(route -> route.message.getFirstHash(), Long::compareUnsigned));
    return all;
  }

  private List<Node> resolve(List<String> addresses) {
    return addresses.stream().filter(Node::isAddress).map(nodes::at).toList();
  }

  /** The high half of an unsigned product. */
  private static int sliceOf(Route route, int slices) {
    long hash = route.message.getFirstHash();
    return (int) Math.multiplyHigh(hash, slices) + (hash < 0 ? slices : 0);
  }
}
