package stratum;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import stratum.table.v1.ConfigureFeedRequest;
import stratum.table.v1.ConfigureFeedResponse;
import stratum.table.v1.CreateGlobalIndexRequest;
import stratum.table.v1.CreateIndexRequest;
import stratum.table.v1.CreateIndexResponse;
import stratum.table.v1.CreateTableRequest;
import stratum.table.v1.CreateTableResponse;
import stratum.table.v1.DescribeTableRequest;
import stratum.table.v1.DescribeTableResponse;
import stratum.table.v1.DropGlobalIndexRequest;
import stratum.table.v1.DropIndexRequest;
import stratum.table.v1.DropIndexResponse;
import stratum.table.v1.Index;
import stratum.table.v1.TableStoreGrpc;

/** How a table is set up. To create what is there, or to drop what is not, does nothing. */
public final class Schema {
  private static final long POLL_PAUSE_MILLIS = 100;

  private final Table table;

  /**
   * A table's setup at one time.
   *
   * @param id differs from that of any earlier table of this name
   * @param indexes says of each indexed column whether its index is ready
   * @param feedRetention how long its feed keeps a change; zero if there is no feed
   */
  public record Description(
      int id,
      int shards,
      Map<String, Boolean> indexes,
      List<GlobalIndex> globalIndexes,
      Duration feedRetention) {}

  /**
   * An index that is sharded by value.
   *
   * @param obstacle unless empty, what its build waits for a person to fix, such as a duplicate
   */
  public record GlobalIndex(
      Set<String> columns, boolean isUnique, boolean isReady, String obstacle) {
    static GlobalIndex of(stratum.table.v1.GlobalIndex index) {
      Set<String> columns = Set.copyOf(index.getColumnsList());
      return new GlobalIndex(columns, index.getUnique(), index.getReady(), index.getObstacle());
    }
  }

  Schema(Table table) {
    this.table = table;
  }

  /** Says how the table is set up now. */
  public Description describe() {
    DescribeTableRequest request = DescribeTableRequest.newBuilder().setTable(table.name).build();
    Retry retry = table.readAnywhere(table.deadline(), Retry.ADMIN_PATIENCE);
    DescribeTableResponse it =
        Futures.awaitRead(retry.ask(TableStoreGrpc.getDescribeTableMethod(), request));
    return new Description(
        it.getId(),
        it.getShards(),
        it.getIndexesList().stream().collect(Collectors.toMap(Index::getColumn, Index::getReady)),
        it.getGlobalIndexesList().stream().map(GlobalIndex::of).toList(),
        Duration.ofMillis(it.getFeedRetentionMs() < 0 ? Long.MAX_VALUE : it.getFeedRetentionMs()));
  }

  /** Keeps each change for this long, so that the table can be watched. Zero stops that. */
  public void configureFeed(Duration retention) {
    var request = ConfigureFeedRequest.newBuilder().setTable(table.name);
    request.setRetentionMs(Values.millisOf(retention));
    change(
        TableStoreGrpc.getConfigureFeedMethod(),
        revision -> request.setIfRevision(revision).build(),
        ConfigureFeedResponse::getOtherRevision);
  }

  /** Starts to index a column, for {@link Table#query}, while writes go on. */
  public void createIndex(String column) {
    var request = CreateIndexRequest.newBuilder().setTable(table.name);
    request.setColumn(Values.checked(column));
    change(
        TableStoreGrpc.getCreateIndexMethod(),
        revision -> request.setIfRevision(revision).build(),
        CreateIndexResponse::getOtherRevision);
  }

  /** Waits until a column's index is built, however long that takes. */
  public void awaitIndex(String column) {
    await(
        described -> {
          if (!described.indexes().containsKey(column)) {
            throw StratumException.invalid("the table has no index on " + column);
          }
          return described.indexes().get(column);
        });
  }

  /** Its space comes back in the background. */
  public void dropIndex(String column) {
    var request = DropIndexRequest.newBuilder().setTable(table.name);
    request.setColumn(Values.checked(column));
    change(
        TableStoreGrpc.getDropIndexMethod(),
        revision -> request.setIfRevision(revision).build(),
        DropIndexResponse::getOtherRevision);
  }

  /** Starts to index the rows that have all of these columns, for {@link Table#lookUp}. */
  public void createGlobalIndex(String... columns) {
    createGlobal(columns, false);
  }

  /** The same, and a write that would give two rows the same values fails as a duplicate. */
  public void createUniqueIndex(String... columns) {
    createGlobal(columns, true);
  }

  /** Waits until one is built. It fails if the build meets an obstacle, and that goes on later. */
  public void awaitGlobalIndex(String... columns) {
    Set<String> wanted = Set.copyOf(names(columns));
    await(
        described -> {
          GlobalIndex index =
              described.globalIndexes().stream()
                  .filter(it -> it.columns().equals(wanted))
                  .findAny()
                  .orElseThrow(() -> StratumException.invalid("no global index is on " + wanted));
          if (!index.isReady() && !index.obstacle().isEmpty()) {
            throw StratumException.invalid("the index waits, since " + index.obstacle());
          }
          return index.isReady();
        });
  }

  /** Drops the one on these columns, unique or not. */
  public void dropGlobalIndex(String... columns) {
    var request = DropGlobalIndexRequest.newBuilder().setTable(table.name);
    request.addAllColumns(names(columns));
    change(
        TableStoreGrpc.getDropGlobalIndexMethod(),
        revision -> request.setIfRevision(revision).build(),
        DropIndexResponse::getOtherRevision);
  }

  void create(int shards) {
    var request = CreateTableRequest.newBuilder().setTable(table.name).setShards(shards);
    change(
        TableStoreGrpc.getCreateTableMethod(),
        revision -> request.setIfRevision(revision).build(),
        CreateTableResponse::getOtherRevision);
  }

  private void createGlobal(String[] columns, boolean isUnique) {
    var request = CreateGlobalIndexRequest.newBuilder().setTable(table.name).setUnique(isUnique);
    request.addAllColumns(names(columns));
    change(
        TableStoreGrpc.getCreateGlobalIndexMethod(),
        revision -> request.setIfRevision(revision).build(),
        CreateIndexResponse::getOtherRevision);
  }

  private static List<String> names(String[] columns) {
    return Stream.of(columns).map(Values::checked).toList();
  }

  private void await(Predicate<Description> isDone) {
    while (!isDone.test(describe())) {
      Futures.awaitRead(table.calls.nodes().loop.sleep(POLL_PAUSE_MILLIS));
    }
  }

  /** The request names the table's revision, so that an attempt that arrives late is void. */
  private <Q extends Message, R> void change(
      MethodDescriptor<Q, R> method, LongFunction<Q> request, ToLongFunction<R> otherRevision) {
    Retry retry = Retry.ofChange(table.calls.nodes(), table.deadline(), Retry.ADMIN_PATIENCE);
    long revision = 0;
    while (true) {
      R response = Futures.awaitChange(retry.ask(method, request.apply(revision)));
      long other = otherRevision.applyAsLong(response);
      if (other == 0) {
        return;
      } else if (revision != 0 && retry.mayHaveChanged()) {
        String why = "an attempt got no answer, and the table has changed since";
        throw new StratumException(StratumException.Kind.OUTCOME_UNKNOWN, why);
      }
      revision = other;
      retry.unanswered = 0;
    }
  }
}
