package stratum;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import stratum.table.v1.RowChange;
import stratum.table.v1.TableStoreGrpc;
import stratum.table.v1.WatchRequest;
import stratum.table.v1.WatchResponse;

/**
 * Follows changes. It moves to another node by itself, and misses and repeats nothing. One thread
 * at a time may call {@link #next}, and any may close it.
 */
public final class Watcher implements AutoCloseable {
  /** Twice the time after which a node responds even if nothing has changed. */
  private static final long PATIENCE_MILLIS = 4000;

  private final Table table;
  private final Loop loop;

  /** It has the last cursor. This and the stream belong to the loop. */
  private final WatchRequest.Builder request;

  private Stream stream;
  private volatile boolean isClosed;

  /** It outlives a caller who is interrupted, so that the next one gets its batch. */
  private CompletableFuture<WatchResponse> awaited;

  private boolean isSynced;

  /**
   * Some changes, or none. Those of one partition are in order, and a write's are never parted.
   *
   * @param cursor resumes after this batch; save it together with what was made of the changes
   * @param isSynced everything that was written before the watch began has come
   */
  public record Batch(List<Change> changes, ByteString cursor, boolean isSynced) {}

  /**
   * What happened to one row.
   *
   * @param row if it is gone, only its key and the version of its removal
   * @param time by its shard's log; an existing row has none
   * @param transaction a random ID that all changes of one transaction share, or else 0
   */
  public record Change(Kind kind, Row row, Optional<Instant> time, long transaction) {
    /** EXISTING is for {@link Watch#withRows}. DELETED comes even if there was no such row. */
    public enum Kind {
      WRITTEN,
      DELETED,
      EXPIRED,
      EXISTING
    }

    /** Whether the row is gone. */
    public boolean removes() {
      return kind == Kind.DELETED || kind == Kind.EXPIRED;
    }

    static Change of(RowChange change) {
      Optional<Instant> time = Values.timeOf(change.getTimeMs());
      return new Change(kindOf(change), Row.of(change.getRow()), time, change.getTransaction());
    }

    private static Kind kindOf(RowChange change) {
      return switch (change.getKind()) {
        case KIND_WRITTEN -> Kind.WRITTEN;
        case KIND_DELETED -> Kind.DELETED;
        case KIND_EXPIRED -> Kind.EXPIRED;
        case KIND_EXISTING -> Kind.EXISTING;
        case UNRECOGNIZED -> throw StratumException.invalid("a change is newer than this client");
      };
    }
  }

  Watcher(Table table, WatchRequest.Builder request) {
    this.table = table;
    this.request = request;
    loop = table.calls.nodes().loop;
  }

  /** Gives a batch at least every few seconds. After a refusal, call it again to go on. */
  public Batch next() {
    if (awaited == null || awaited.isCompletedExceptionally()) {
      // A quiet feed is no failure, however short the client's timeout.
      Retry retry = table.readAnywhere(table.deadline() + PATIENCE_MILLIS, PATIENCE_MILLIS);
      CompletableFuture<Retry> ready = CompletableFuture.completedFuture(retry);
      awaited = retry.run(() -> ready.thenComposeAsync(this::receive, loop));
    }
    WatchResponse response = Futures.awaitRead(awaited);
    List<Change> changes = response.getChangesList().stream().map(Change::of).toList();
    awaited = null;
    isSynced |= response.getSynced();
    return new Batch(changes, response.getCursor(), isSynced);
  }

  @Override
  public void close() {
    isClosed = true;
    loop.execute(() -> Optional.ofNullable(stream).ifPresent(it -> it.call.cancel("closed", null)));
  }

  private CompletableFuture<WatchResponse> receive(Retry retry) {
    if (isClosed) {
      throw StratumException.invalid("the watcher is closed");
    }
    CompletableFuture<WatchResponse> next = new CompletableFuture<>();
    if (stream == null) {
      stream = new Stream(table.calls.nodes().pick(List.of(), retry.tried));
      stream.node.start(stream.call, request.build(), stream);
    } else {
      stream.call.request(1);
    }
    stream.next = next;
    ClientCall<?, ?> call = stream.call;
    Future<?> alarm =
        loop.after(retry.attemptDeadline() - Loop.now(), () -> call.cancel("it is silent", null));
    return next.whenComplete((response, error) -> alarm.cancel(false));
  }

  /** It asks for one response at a time, so a watcher that is not read holds no more than that. */
  private final class Stream extends ClientCall.Listener<WatchResponse> {
    final Node node;
    final ClientCall<WatchRequest, WatchResponse> call;
    CompletableFuture<WatchResponse> next;

    Stream(Node node) {
      this.node = node;
      call = node.watches.get().newCall(TableStoreGrpc.getWatchMethod(), CallOptions.DEFAULT);
    }

    @Override
    public void onMessage(WatchResponse response) {
      request.setCursor(response.getCursor());
      next.complete(response);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      stream = null;
      next.completeExceptionally(AttemptFailed.ofStatus(node, true, status, trailers));
    }
  }
}
