package stratum;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import stratum.StratumException.Kind;
import stratum.table.v1.Call;
import stratum.table.v1.Fence;
import stratum.table.v1.GetRequest;
import stratum.table.v1.WriteId;
import stratum.table.v1.WriteRequest;
import stratum.table.v1.WriteResponse;

/**
 * One table's rows. It is cheap to make, and safe to share among threads. A stream of rows fetches
 * each page when it is needed, and throws a {@link StratumException} if that fails.
 */
public final class Table {
  final String name;
  final Calls calls;

  /** It is null unless a lock guards the writes. */
  final Fence fence;

  private final Duration timeout;

  /**
   * The result of a write.
   *
   * @param version that of every row that was written
   * @param rows the row that each add produced, in order
   */
  public record Written(long version, List<Row> rows) {}

  Table(String name, Calls calls, Duration timeout, Fence fence) {
    this.name = name;
    this.calls = calls;
    this.timeout = timeout;
    this.fence = fence;
  }

  /**
   * Gives the same table, for the holder of a lock. Its writes fail as {@link Kind#FENCED} once the
   * table has had a write with a higher token for that lock.
   */
  public Table fenced(String lock, long token) {
    if (token < 0) {
      throw StratumException.invalid("the token is negative, and would fence off all others");
    }
    Fence.Builder guard = Fence.newBuilder().setLock(Values.checked(lock)).setToken(token);
    return new Table(name, calls, timeout, guard.build());
  }

  /** Its indexes and its feed. */
  public Schema schema() {
    return new Schema(this);
  }

  /** Reads a row, if there is one. */
  public Optional<Row> get(Key key) {
    return Futures.awaitRead(beginGet(key));
  }

  /** The same, without waiting. */
  public CompletableFuture<Optional<Row>> getAsync(Key key) {
    return Futures.handOver(beginGet(key));
  }

  /** Reads those of the rows that there are. They are not all from one instant. */
  public Map<Key, Row> getMany(Collection<Key> keys) {
    return new Pages(this).getMany(List.copyOf(keys));
  }

  /** Replaces a whole row, and returns its version. */
  public long put(Key key, Map<String, ?> columns) {
    return write(Mutation.put(key, columns)).version();
  }

  /** Sets some columns of a row, removes those whose values are null, and returns its version. */
  public long update(Key key, Map<String, ?> columns) {
    return write(Mutation.update(key, columns)).version();
  }

  /** Adds to an integer column, and returns the sum. A missing row or column counts as zero. */
  public long add(Key key, String column, long amount) {
    List<Row> rows = write(Mutation.add(key, column, amount)).rows();
    return rows.stream().findFirst().orElseThrow(StratumException::misfit).integer(column);
  }

  /** Removes a row. It is no error if there is none. */
  public void delete(Key key) {
    write(Mutation.delete(key));
  }

  /** Makes all of the mutations or none. They must be for one partition. */
  public Written write(Mutation... mutations) {
    return Futures.awaitChange(beginWrite(mutations));
  }

  /** The same, without waiting. To cancel the future does not stop the write. */
  public CompletableFuture<Written> writeAsync(Mutation... mutations) {
    return Futures.handOver(beginWrite(mutations));
  }

  /** Gives a partition's rows in order. Each page is from one instant. */
  public Stream<Row> scan(Scan scan) {
    return new Pages(this).scan(scan.request);
  }

  /** Gives every row, in no useful order. A row that is there throughout comes exactly once. */
  public Stream<Row> scanAll() {
    return new Pages(this).scanAll();
  }

  /** Gives rows in the order of their values. One whose value changes may come twice, or never. */
  public Stream<Row> query(Query query) {
    return new Pages(this).query(query.request);
  }

  /**
   * Gives the rows that have a value in each column of a global index, in no useful order. A row
   * that has the values throughout comes exactly once.
   */
  public Stream<Row> lookUp(Map<String, ?> values) {
    return new Pages(this).lookUp(values, 0);
  }

  /** Reads the row that has these values in a unique index, or any that has them in another. */
  public Optional<Row> lookUpOne(Map<String, ?> values) {
    return new Pages(this).lookUp(values, 1).findFirst();
  }

  /** Follows the table's changes, which needs a {@linkplain Schema#configureFeed feed}. */
  public Watcher watch(Watch watch) {
    return new Watcher(this, watch.request.toBuilder().setTable(name));
  }

  long deadline() {
    return Loop.deadlineAfter(timeout);
  }

  /** Begins a read that no route places. */
  Retry readAnywhere(long deadline, long patience) {
    calls.routes().learnNodes();
    return Retry.ofRead(calls.nodes(), deadline, patience);
  }

  private CompletableFuture<Optional<Row>> beginGet(Key key) {
    GetRequest.Builder get = GetRequest.newBuilder().setTable(name).setKey(key.toMessage());
    return calls
        .read(key.partition(), Call.newBuilder().setGet(get).build(), deadline())
        .thenApply(reply -> Row.foundBy(reply.getGet()));
  }

  private CompletableFuture<Written> beginWrite(Mutation... mutations) {
    WriteRequest.Builder write = WriteRequest.newBuilder().setTable(name);
    Stream.of(mutations).forEach(it -> write.addMutations(it.message));
    if (fence != null) {
      write.setFence(fence);
    }
    ByteString partition = mutations.length == 0 ? ByteString.EMPTY : mutations[0].partition();
    return calls
        .writeOnce(partition, (id, isInDoubt) -> callOf(write, id), deadline())
        .thenApply(reply -> writtenBy(reply.getWrite()));
  }

  private static Call callOf(WriteRequest.Builder write, WriteId id) {
    WriteRequest request = write.setId(id).build();
    return request.getMutationsList().stream().anyMatch(it -> it.getConditionsCount() > 0)
        ? Call.newBuilder().setConditionalWrite(request).build()
        : Call.newBuilder().setWrite(request).build();
  }

  private static Written writtenBy(WriteResponse response) {
    if (response.hasUnmet()) {
      throw new ConditionFailedException(response.getUnmet().getMutation(), response.getUnmet());
    } else if (!response.getApplied()) {
      throw new StratumException(Kind.VERSION_DIFFERS, "a row is not at the expected version");
    }
    List<Row> rows = response.getRowsList().stream().map(Row::of).toList();
    return new Written(response.getVersion(), rows);
  }
}
