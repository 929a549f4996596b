package stratum;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import stratum.StratumException.Kind;

/** How a call's future reaches its caller. */
final class Futures {
  private Futures() {}

  static <T> T awaitRead(CompletableFuture<T> call) {
    return await(call, Kind.REFUSED);
  }

  static <T> T awaitChange(CompletableFuture<T> call) {
    return await(call, Kind.OUTCOME_UNKNOWN);
  }

  /** What the caller adds to it may block, so that must not run on the client's thread. */
  static <T> CompletableFuture<T> handOver(CompletableFuture<T> call) {
    return call.whenCompleteAsync((result, error) -> {});
  }

  static Throwable causeOf(Throwable error) {
    return error instanceof CompletionException ? error.getCause() : error;
  }

  private static <T> T await(CompletableFuture<T> call, Kind ifInterrupted) {
    try {
      return call.get();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new StratumException(ifInterrupted, "the thread was interrupted");
    } catch (ExecutionException failed) {
      if (failed.getCause() instanceof StratumException cause) {
        cause.fillInStackTrace();
        throw cause;
      }
      throw new IllegalStateException(failed.getCause());
    }
  }
}
