package stratum;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import stratum.StratumException.Kind;
import stratum.table.v1.Code;

/** One call's attempts: whether to try again, when, and what is known of the outcome. */
final class Retry {
  /** How long one node gets for a call before another is tried. All times are in milliseconds. */
  static final long CALL_PATIENCE = 1000;

  /** The same for what waits for every shard, or starts new ones. */
  static final long ADMIN_PATIENCE = 5000;

  static final long PAUSE_MIN = 4;
  private static final long OVERLOADED_PAUSE_MIN = 64;
  private static final long PAUSE_MAX = 500;

  /** So many failed nodes are avoided. After that, the first is worth another try. */
  private static final int TRIED_MAX = 4;

  /** So many small calls may wait out an overload at once, so that retries add little to it. */
  private static final int BACKING_OFF_MAX = 1024;

  /** A node would end the pipeline, which other calls share, for a much larger request. */
  private static final int REQUEST_BYTES_MAX = 8 << 20;

  private static final Map<Code, Kind> FINAL =
      Map.of(
          Code.CODE_INVALID, Kind.INVALID,
          Code.CODE_NO_SUCH_TABLE, Kind.NO_SUCH_TABLE,
          Code.CODE_DENIED, Kind.DENIED,
          Code.CODE_FENCED, Kind.FENCED,
          Code.CODE_CURSOR_TOO_OLD, Kind.CURSOR_TOO_OLD);

  final long deadline;
  final boolean changes;

  /** The nodes that failed most lately. */
  final List<Node> tried = new ArrayList<>();

  /** How many attempts may have taken effect. */
  int unanswered;

  private final Nodes nodes;
  private final long patience;
  private int failures;
  private int requestBytes;

  /** What this call has added to its client's count. */
  private int backingOff;

  private Retry(Nodes nodes, long deadline, long patience, boolean changes) {
    this.nodes = nodes;
    this.deadline = deadline;
    this.patience = patience;
    this.changes = changes;
  }

  static Retry ofRead(Nodes nodes, long deadline, long patience) {
    return new Retry(nodes, deadline, patience, false);
  }

  static Retry ofChange(Nodes nodes, long deadline, long patience) {
    return new Retry(nodes, deadline, patience, true);
  }

  /** Makes attempts until one succeeds, or fails with anything but {@link AttemptFailed}. */
  <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> attempt) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAfter(CompletableFuture.completedFuture(null), attempt, result);
    return result;
  }

  /** Makes a call that no pipeline carries, of one node after another. */
  <Q extends Message, R> CompletableFuture<R> ask(
      MethodDescriptor<Q, R> method, Q request, List<Node> preferred) {
    return run(() -> nodes.pick(preferred, tried).ask(method, sending(request), attemptDeadline()));
  }

  <Q extends Message, R> CompletableFuture<R> ask(MethodDescriptor<Q, R> method, Q request) {
    return ask(method, request, List.of());
  }

  <Q extends Message> Q sending(Q request) {
    requestBytes = request.getSerializedSize();
    if (requestBytes > REQUEST_BYTES_MAX) {
      throw giveUp(Kind.INVALID, "the request has " + requestBytes + " bytes; send 4 MiB at most");
    }
    return request;
  }

  /** Each attempt gets longer than the last, so that a call that is merely slow does get done. */
  long attemptDeadline() {
    return Math.min(deadline, Loop.now() + patience * (unanswered + 1));
  }

  boolean mayHaveChanged() {
    return changes && unanswered > 0;
  }

  /** A refusal speaks only of its own attempt, and an earlier one may have gone through. */
  StratumException giveUp(Kind refusal, String why) {
    return new StratumException(mayHaveChanged() ? Kind.OUTCOME_UNKNOWN : refusal, why);
  }

  private <T> void runAfter(
      CompletableFuture<Void> pause,
      Supplier<CompletableFuture<T>> attempt,
      CompletableFuture<T> result) {
    pause
        .thenRun(this::checkOpen)
        .thenCompose(open -> attempt.get())
        .whenComplete(
            (answer, error) -> {
              if (Futures.causeOf(error) instanceof AttemptFailed failed) {
                var paused = CompletableFuture.completedFuture(failed).thenCompose(this::pause);
                runAfter(paused, attempt, result);
                return;
              }
              nodes.backingOff.addAndGet(-backingOff);
              backingOff = 0;
              if (error == null) {
                result.complete(answer);
              } else {
                result.completeExceptionally(error);
              }
            });
  }

  private void checkOpen() {
    if (nodes.loop.isClosed()) {
      throw giveUp(Kind.INVALID, "the client is closed");
    }
  }

  /** Waits until it is time for another attempt, or says why there will be none. */
  private CompletableFuture<Void> pause(AttemptFailed failed) {
    String why = failed.node.address + ": " + failed.getMessage();
    nodes.noteFailure(failed.node.address, failed.getMessage());
    judge(failed, why);
    // Another node would only add a write to the same log's queue.
    if (failed.code != Code.CODE_OVERLOADED || !changes) {
      if (tried.size() == TRIED_MAX) {
        tried.clear();
      }
      tried.add(failed.node);
    }
    boolean isPostponed = failed.retryAfterMillis > 0 && !mayHaveChanged();
    long pause = isPostponed ? failed.retryAfterMillis : usualPause(failed.code);
    long left = deadline - Loop.now();
    failures++;
    return nodes
        .loop
        .sleep(Math.min(pause, left))
        .thenRun(
            () -> {
              checkOpen();
              if (pause >= left || Loop.now() >= deadline) {
                throw giveUp(Kind.REFUSED, "the time is up; " + why);
              }
            });
  }

  private void judge(AttemptFailed failed, String why) {
    // It is the answer that the session keeps, so it speaks of every attempt.
    if (failed.code == Code.CODE_INVALID && failed.getMessage().startsWith("duplicate value")) {
      throw new StratumException(Kind.DUPLICATE, failed.getMessage());
    }
    if (FINAL.containsKey(failed.code)) {
      throw giveUp(FINAL.get(failed.code), failed.getMessage());
    }
    switch (failed.code) {
      case CODE_OVERLOADED -> beginToBackOff(why);
      case CODE_SESSION_EXPIRED, CODE_REFUSED -> {
        if (failed.code == Code.CODE_SESSION_EXPIRED && mayHaveChanged()) {
          throw giveUp(Kind.REFUSED, why);
        }
      }
      // That includes any code that is newer than this client.
      default -> unanswered++;
    }
  }

  /** A large write counts as several, since a node must read it to refuse it. */
  private void beginToBackOff(String why) {
    if (backingOff == 0) {
      backingOff = 1 + requestBytes / Link.SMALL_BYTES_MAX;
      // A write in doubt goes on regardless, since only an answer can settle it.
      if (nodes.backingOff.addAndGet(backingOff) > BACKING_OFF_MAX && !mayHaveChanged()) {
        throw new StratumException(Kind.OVERLOADED, why);
      }
    }
  }

  /** None at first, when most likely just one node is in trouble. Then it doubles. */
  private long usualPause(Code code) {
    if (code != Code.CODE_OVERLOADED && failures == 0) {
      return 0;
    }
    long first = code == Code.CODE_OVERLOADED ? OVERLOADED_PAUSE_MIN : PAUSE_MIN;
    return Loop.jitter(Math.min(PAUSE_MAX, first << Math.min(failures, 8)));
  }
}
