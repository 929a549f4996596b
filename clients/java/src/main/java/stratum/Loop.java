package stratum;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** A client's one thread, which has all of its links' state. No caller's code runs on it. */
final class Loop implements Executor {
  private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(1, Loop::make);
  private final Set<CompletableFuture<Void>> sleepers = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /** The thread ends when it has nothing to do. So no task is refused, even after a close. */
  Loop() {
    thread.setKeepAliveTime(1, TimeUnit.SECONDS);
    thread.allowCoreThreadTimeOut(true);
    thread.setRemoveOnCancelPolicy(true);
  }

  private static Thread make(Runnable work) {
    Thread made = new Thread(work, "stratum-client");
    made.setDaemon(true);
    return made;
  }

  /** In milliseconds, by a clock that never goes back. */
  static long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  static long deadlineAfter(Duration timeout) {
    return now() + Values.millisOf(timeout);
  }

  /** Keeps clients that failed together from coming back together. */
  static long jitter(long millis) {
    return ThreadLocalRandom.current().nextLong(millis / 2, millis + 1);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  Future<?> after(long millis, Runnable task) {
    return thread.schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  /** It ends early if the client is closed. */
  CompletableFuture<Void> sleep(long millis) {
    CompletableFuture<Void> sleeper = new CompletableFuture<>();
    sleepers.add(sleeper);
    Future<?> alarm = after(isClosed ? 0 : millis, () -> sleeper.complete(null));
    return sleeper.thenRun(
        () -> {
          sleepers.remove(sleeper);
          alarm.cancel(false);
        });
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    execute(() -> sleepers.forEach(it -> it.complete(null)));
  }
}
