import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.*;
import java.util.concurrent.*;
import org.apache.curator.framework.*;
import org.apache.curator.framework.recipes.atomic.*;
import org.apache.curator.framework.recipes.barriers.*;
import org.apache.curator.framework.recipes.cache.*;
import org.apache.curator.framework.recipes.leader.*;
import org.apache.curator.framework.recipes.locks.*;
import org.apache.curator.framework.recipes.shared.*;
import org.apache.curator.framework.state.*;
import org.apache.curator.retry.*;
import org.apache.zookeeper.*;

/**
 * Curator's recipes, unmodified. The arguments are the nodes' addresses.
 *
 * <p>All recipes run twice. In the second round each stops halfway, holding whatever it holds,
 * while this prints "kill ADDRESS" and waits for a line that says that the node is dead.
 */
public class Recipes {
  static final int PATIENCE_SECONDS = 90;
  /** For two nested containers, each of which lasts a minute at most once it is empty. */
  static final int CONTAINER_SECONDS = 2 * 60 + 15;

  interface Recipe {
    void run(Round round, String path) throws Exception;
  }

  static final Map<String, Recipe> RECIPES =
      Map.ofEntries(
          Map.entry("mutex", Recipes::mutex),
          Map.entry("read-write-lock", Recipes::readWriteLock),
          Map.entry("semaphore", Recipes::semaphore),
          Map.entry("leader-latch", Recipes::leaderLatch),
          Map.entry("leader-selector", Recipes::leaderSelector),
          Map.entry("barrier", Recipes::barrier),
          Map.entry("double-barrier", Recipes::doubleBarrier),
          Map.entry("shared-count", Recipes::sharedCount),
          Map.entry("atomic-long", Recipes::atomicLong),
          Map.entry("cache", Recipes::cache),
          Map.entry("persistent-watch", Recipes::persistentWatch),
          Map.entry("ttl-and-container", Recipes::ttlAndContainer),
          Map.entry("transaction", Recipes::transaction));

  /** Two clients that start on the first node, and one on the last. */
  record Round(CuratorFramework a, CuratorFramework b, CuratorFramework other, CyclicBarrier half) {
    void halfway() throws Exception {
      half.await(PATIENCE_SECONDS, SECONDS);
    }
  }

  public static void main(String[] nodes) {
    try {
      var round = new Round(connect(nodes, 0), connect(nodes, 0), connect(nodes, nodes.length - 1), null);
      runAll(round, "/calm", () -> {});
      var before = sessions(round);
      runAll(round, "/stormy", () -> {
        System.out.println("kill " + nodes[0]);
        new Scanner(System.in).nextLine();
      });
      check(before.equals(sessions(round)), "every session outlives the node");
      System.exit(0);
    } catch (Throwable failure) {
      failure.printStackTrace();
      System.exit(1);
    }
  }

  static void runAll(Round clients, String root, Runnable halfway) throws Exception {
    var half = new CyclicBarrier(RECIPES.size(), halfway);
    var round = new Round(clients.a, clients.b, clients.other, half);
    var running = new ExecutorCompletionService<String>(Executors.newCachedThreadPool());
    RECIPES.forEach((name, recipe) -> running.submit(() -> {
      recipe.run(round, root + "/" + name);
      return name;
    }));
    for (int i = 0; i < RECIPES.size(); i++) {
      var done = running.poll(i == RECIPES.size() - 1 ? PATIENCE_SECONDS + CONTAINER_SECONDS : PATIENCE_SECONDS, SECONDS);
      check(done != null, "every recipe finishes");
      System.out.println("ok " + root + "/" + done.get());
    }
  }

  static void mutex(Round round, String path) throws Exception {
    var held = new InterProcessMutex(round.a, path);
    held.acquire();
    var waiting = inBackground(() -> hold(new InterProcessMutex(round.b, path)));
    until(() -> held.getParticipantNodes().size() == 2, "a rival queues for the lock");
    round.halfway();
    check(!new InterProcessMutex(round.other, path).acquire(1, SECONDS), "the lock is still held");
    check(!waiting.isDone(), "the rival still waits");
    held.release();
    waiting.get();
  }

  static void readWriteLock(Round round, String path) throws Exception {
    var first = new InterProcessReadWriteLock(round.a, path).readLock();
    var second = new InterProcessReadWriteLock(round.other, path).readLock();
    first.acquire();
    second.acquire();
    var writing = inBackground(() -> hold(new InterProcessReadWriteLock(round.b, path).writeLock()));
    until(() -> round.other.getChildren().forPath(path).size() == 3, "a writer queues");
    round.halfway();
    second.release();
    checkStillWaits(writing, "a writer waits for the last reader");
    first.release();
    writing.get();
  }

  static void semaphore(Round round, String path) throws Exception {
    var leases = new ArrayList<>(new InterProcessSemaphoreV2(round.a, path, 2).acquire(2));
    var waiting = inBackground(() -> new InterProcessSemaphoreV2(round.b, path, 2).acquire());
    until(() -> round.other.getChildren().forPath(path + "/leases").size() == 3, "a third queues");
    round.halfway();
    checkStillWaits(waiting, "only two leases are given");
    leases.get(0).close();
    waiting.get();
  }

  static void leaderLatch(Round round, String path) throws Exception {
    LeaderLatch first = new LeaderLatch(round.a, path), second = new LeaderLatch(round.other, path);
    first.start();
    first.await();
    second.start();
    until(() -> second.getParticipants().size() == 2, "a second candidate stands");
    round.halfway();
    // A latch that is cut off gives up its place, so either may lead now.
    until(() -> first.hasLeadership() != second.hasLeadership(), "one of them leads");
    first.close();
    second.await();
  }

  static void leaderSelector(Round round, String path) throws Exception {
    var terms = new LinkedBlockingQueue<CuratorFramework>();
    var resign = new Semaphore(0);
    for (var client : List.of(round.a, round.other)) {
      var selector = new LeaderSelector(client, path, new LeaderSelectorListener() {
        public void takeLeadership(CuratorFramework leader) throws Exception {
          terms.add(leader);
          resign.acquire();
        }

        public void stateChanged(CuratorFramework client, ConnectionState state) {}
      });
      selector.start();
      until(() -> !terms.isEmpty(), "the first is chosen");
    }
    until(() -> round.other.getChildren().forPath(path).size() == 2, "the second stands");
    round.halfway();
    check(terms.take() == round.a && terms.poll(1, SECONDS) == null, "one leads at a time");
    resign.release(2);
    check(terms.take() == round.other, "the second follows");
  }

  static void barrier(Round round, String path) throws Exception {
    var barrier = new DistributedBarrier(round.other, path);
    barrier.setBarrier();
    var waiting = inBackground(() -> new DistributedBarrier(round.a, path).waitOnBarrier(1, TimeUnit.HOURS));
    checkStillWaits(waiting, "a barrier holds");
    round.halfway();
    barrier.removeBarrier();
    check(waiting.get(), "a lifted barrier lets through");
  }

  static void doubleBarrier(Round round, String path) throws Exception {
    var early = new DistributedDoubleBarrier(round.a, path, 2);
    var late = new DistributedDoubleBarrier(round.other, path, 2);
    var entering = inBackground(() -> early.enter(1, TimeUnit.HOURS));
    checkStillWaits(entering, "one cannot enter alone");
    late.enter();
    entering.get();
    round.halfway();
    var leaving = inBackground(() -> early.leave(1, TimeUnit.HOURS));
    checkStillWaits(leaving, "one cannot leave alone");
    late.leave();
    leaving.get();
  }

  static void sharedCount(Round round, String path) throws Exception {
    SharedCount reader = new SharedCount(round.a, path, 0), writer = new SharedCount(round.other, path, 0);
    reader.start();
    writer.start();
    var stale = writer.getVersionedValue();
    writer.setCount(1);
    until(() -> reader.getCount() == 1, "a count is shared");
    round.halfway();
    check(!writer.trySetCount(stale, 7), "a stale update is refused");
    writer.setCount(2);
    until(() -> reader.getCount() == 2, "a count is still shared");
  }

  static void atomicLong(Round round, String path) throws Exception {
    countTo(60, round, path);
    round.halfway();
    countTo(120, round, path);
  }

  /** Three clients add twenty each, all at once. */
  static void countTo(long total, Round round, String path) throws Exception {
    var adding = new ArrayList<Future<?>>();
    for (var client : List.of(round.a, round.b, round.other)) {
      var counter = new DistributedAtomicLong(client, path, new RetryForever(5));
      adding.add(inBackground(() -> {
        for (int i = 0; i < 20; i++) check(counter.increment().succeeded(), "an increment succeeds");
        return null;
      }));
    }
    for (var adder : adding) adder.get();
    var counter = new DistributedAtomicLong(round.b, path, new RetryForever(5));
    check(counter.get().postValue() == total, "every increment counts once");
  }

  static void cache(Round round, String path) throws Exception {
    for (var name : List.of("/set", "/deep/deleted")) create(round.other, path + name);
    var cache = CuratorCache.build(round.a, path);
    cache.start();
    create(round.other, path + "/deep/live");
    until(() -> cache.size() == 5, "the cache fills");
    round.halfway();
    round.other.setData().forPath(path + "/set", new byte[] {7});
    round.other.delete().forPath(path + "/deep/deleted");
    create(round.other, path + "/deep/new");
    until(
        () -> cache.get(path + "/deep/new").isPresent()
            && cache.get(path + "/deep/deleted").isEmpty()
            && Arrays.equals(cache.get(path + "/set").get().getData(), new byte[] {7}),
        "the cache follows");
  }

  /** With no reading again after a reconnect, which ZooKeeper itself would need. */
  static void persistentWatch(Round round, String path) throws Exception {
    var heard = ConcurrentHashMap.<String>newKeySet();
    create(round.other, path + "/old");
    round.a.watchers().add().withMode(AddWatchMode.PERSISTENT_RECURSIVE)
        .usingWatcher((Watcher) event -> heard.add(event.getType() + " " + event.getPath()))
        .forPath(path);
    round.halfway();
    create(round.other, path + "/new");
    round.other.delete().forPath(path + "/old");
    var expected = List.of("NodeCreated " + path + "/new", "NodeDeleted " + path + "/old");
    until(() -> heard.containsAll(expected), "a recursive watch misses nothing");
  }

  static void ttlAndContainer(Round round, String path) throws Exception {
    round.a.create().creatingParentContainersIfNeeded().withMode(CreateMode.EPHEMERAL).forPath(path + "/box/item");
    round.a.create().withTtl(500).withMode(CreateMode.PERSISTENT_WITH_TTL).forPath(path + "/brief");
    round.halfway();
    until(() -> round.b.checkExists().forPath(path + "/brief") == null, "a TTL node goes");
    round.b.delete().forPath(path + "/box/item");
    until(CONTAINER_SECONDS, () -> round.b.checkExists().forPath(path) == null, "emptied containers go");
  }

  static void transaction(Round round, String path) throws Exception {
    create(round.a, path);
    var op = round.a.transactionOp();
    round.a.transaction().forOperations(op.create().forPath(path + "/a"), op.setData().forPath(path));
    round.halfway();
    try {
      round.a.transaction().forOperations(op.delete().forPath(path + "/a"), op.check().withVersion(0).forPath(path));
      check(false, "a transaction with a failed check is refused");
    } catch (KeeperException.BadVersionException expected) {
      check(round.b.checkExists().forPath(path + "/a") != null, "a refused transaction does nothing");
    }
  }

  /** A client that knows every node, and begins at the given one. */
  static CuratorFramework connect(String[] nodes, int first) throws Exception {
    var client = CuratorFrameworkFactory.builder()
        .connectString(nodes[first])
        .sessionTimeoutMs(40_000)
        .retryPolicy(new RetryUntilElapsed(PATIENCE_SECONDS * 1000, 100))
        .zookeeperFactory((address, timeout, watcher, readOnly) ->
            new ZooKeeper(address, timeout, watcher, readOnly, new InTurn(nodes, first)))
        .build();
    client.start();
    check(client.blockUntilConnected(PATIENCE_SECONDS, SECONDS), "a client connects");
    return client;
  }

  /** The stock provider shuffles, and then the killed node might have no clients. */
  static class InTurn implements org.apache.zookeeper.client.HostProvider {
    final String[] nodes;
    int next;

    InTurn(String[] nodes, int first) {
      this.nodes = nodes;
      next = first;
    }

    public int size() {
      return nodes.length;
    }

    public java.net.InetSocketAddress next(long spinDelay) {
      var parts = nodes[next++ % nodes.length].split(":");
      return new java.net.InetSocketAddress(parts[0], Integer.parseInt(parts[1]));
    }

    public void onConnected() {}

    public boolean updateServerList(Collection<java.net.InetSocketAddress> all, java.net.InetSocketAddress current) {
      return false;
    }
  }

  static List<Long> sessions(Round round) throws Exception {
    var ids = new ArrayList<Long>();
    for (var client : List.of(round.a, round.b, round.other)) {
      client.checkExists().forPath("/");
      ids.add(client.getZookeeperClient().getZooKeeper().getSessionId());
    }
    return ids;
  }

  static void create(CuratorFramework client, String path) throws Exception {
    client.create().creatingParentsIfNeeded().forPath(path);
  }

  static Void hold(InterProcessLock lock) throws Exception {
    lock.acquire();
    lock.release();
    return null;
  }

  static <T> Future<T> inBackground(Callable<T> work) {
    var task = new FutureTask<>(work);
    new Thread(task).start();
    return task;
  }

  static void checkStillWaits(Future<?> waiting, String promise) throws Exception {
    try {
      waiting.get(1, SECONDS);
      check(false, promise);
    } catch (TimeoutException expected) {
      // That is the promise.
    }
  }

  static void until(Callable<Boolean> holds, String promise) throws Exception {
    until(PATIENCE_SECONDS / 2, holds, promise);
  }

  static void until(int seconds, Callable<Boolean> holds, String promise) throws Exception {
    for (long end = System.nanoTime() + SECONDS.toNanos(seconds); !holds.call(); Thread.sleep(20)) {
      check(System.nanoTime() < end, promise);
    }
  }

  static void check(boolean holds, String promise) {
    if (!holds) throw new AssertionError("broken: " + promise);
  }
}
