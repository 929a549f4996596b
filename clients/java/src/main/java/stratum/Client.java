package stratum;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import stratum.StratumException.Kind;
import stratum.table.v1.DropTableRequest;
import stratum.table.v1.ListTablesRequest;
import stratum.table.v1.TableStoreGrpc;

/**
 * Holds connections, routes and a session. Share one among many threads: calls for the same node
 * travel in batches. Every read is linearizable, and a write takes effect at most once, however
 * often it is retried. A call that fails throws a {@link StratumException}.
 */
public final class Client implements AutoCloseable {
  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(10);

  private final Nodes nodes;
  private final Sessions sessions;
  private final Map<String, Calls> tables;
  private final Duration timeout;

  private Client(Nodes nodes, Sessions sessions, Map<String, Calls> tables, Duration timeout) {
    this.nodes = nodes;
    this.sessions = sessions;
    this.tables = tables;
    this.timeout = timeout;
  }

  /**
   * Makes a client, which connects when it is first used.
   *
   * @param nodes some nodes' table ports, as {@code host:port,host:port}; it finds the others
   */
  public static Client of(String nodes) {
    return start(nodes, null);
  }

  /**
   * The same with TLS. The folder has ca.pem, NAME.pem, NAME.key and perhaps ca.crl, as {@code
   * stratum certs client NAME} leaves them. The client follows changes to those within a second.
   */
  public static Client of(String nodes, Path certs, String name) {
    return start(nodes, new Tls(certs, name));
  }

  private static Client start(String addresses, Tls tls) {
    Nodes nodes = new Nodes(Stream.of(addresses.split(",")).map(String::strip).toList(), tls);
    return new Client(nodes, new Sessions(nodes), new ConcurrentHashMap<>(), USUAL_TIMEOUT);
  }

  /**
   * Gives the same client, with another limit than 10 s on a call or a page with all its retries.
   * The two share their connections, so to close one is to close both.
   */
  public Client withTimeout(Duration timeout) {
    if (Values.millisOf(timeout) == 0) {
      throw StratumException.invalid("the timeout is zero; give a longer one");
    }
    return new Client(nodes, sessions, tables, timeout);
  }

  /** Names a table. Whether it exists shows when it is used. */
  public Table table(String name) {
    Function<String, Calls> make = it -> new Calls(nodes, sessions, new Routes(nodes, it));
    return new Table(name, tables.computeIfAbsent(Values.checked(name), make), timeout, null);
  }

  /** Does nothing if the table is there already. */
  public Table createTable(String name) {
    return createTable(name, 0);
  }

  /** The same, over so many shards. With zero, the cluster chooses. */
  public Table createTable(String name, int shards) {
    Table table = table(name);
    table.schema().create(Values.count(shards));
    return table;
  }

  /** Names those that this client may read, in order. */
  public List<String> listTables() {
    ListTablesRequest request = ListTablesRequest.getDefaultInstance();
    Retry retry = Retry.ofRead(nodes, deadline(), Retry.ADMIN_PATIENCE);
    var listing = retry.ask(TableStoreGrpc.getListTablesMethod(), request);
    return List.copyOf(Futures.awaitRead(listing).getTablesList());
  }

  /** Deletes a table with all of its rows, if there is one. */
  public void dropTable(String name) {
    DropTableRequest.Builder request = DropTableRequest.newBuilder().setTable(name);
    try {
      // With its ID, a retry cannot drop a newer table of the same name.
      request.setIfId(table(name).schema().describe().id());
    } catch (StratumException error) {
      if (error.kind() == Kind.NO_SUCH_TABLE) {
        return;
      }
      throw error;
    }
    Retry retry = Retry.ofChange(nodes, deadline(), Retry.ADMIN_PATIENCE);
    Futures.awaitChange(retry.ask(TableStoreGrpc.getDropTableMethod(), request.build()));
  }

  /** Does all of it at one instant, or changes nothing. */
  public Transaction.Committed transact(Transaction transaction) {
    return Futures.awaitChange(transaction.send(this));
  }

  /** The same, without waiting. To cancel the future does not stop the transaction. */
  public CompletableFuture<Transaction.Committed> transactAsync(Transaction transaction) {
    return Futures.handOver(transaction.send(this));
  }

  /**
   * Runs {@code body}, and makes its writes if all that it read is still so. Otherwise it runs that
   * again, until the timeout. What it returns or throws, or a failure of its writes, counts only if
   * it read rows of one instant.
   */
  public <T> T transaction(Function<Draft, T> body) {
    return Draft.run(this, body);
  }

  /**
   * Opens a session for the caller to keep, and to use with {@link Transaction#once}. A shard keeps
   * its answers for six hours after its last use, 4 MiB at most. Open it after creating the tables.
   */
  public ByteString newSession() {
    return Futures.awaitRead(sessions.open(deadline()));
  }

  /** Ends every call and connection. A write that is under way may still take effect. */
  @Override
  public void close() {
    nodes.close();
  }

  /** Another client may be of another cluster, and a transaction goes to one. */
  void checkOwns(Table table) {
    if (table.calls.nodes() != nodes) {
      throw StratumException.invalid("a transaction's tables must be of the client that runs it");
    }
  }

  long deadline() {
    return Loop.deadlineAfter(timeout);
  }

  void pause(long millis) {
    Futures.awaitRead(nodes.loop.sleep(millis));
  }
}
