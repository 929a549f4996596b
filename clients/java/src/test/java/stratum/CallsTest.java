package stratum;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static stratum.Cluster.assertFails;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import stratum.StratumException.Kind;

class CallsTest {
  private static final Key ADA = Key.of("ada", "");
  private static final Key GRACE = Key.of("grace", "");

  private Client client;
  private Table table;

  @BeforeEach
  void createTable(TestInfo test) {
    client = Cluster.connect(Cluster.CERTS, "root");
    table = client.createTable(test.getTestMethod().orElseThrow().getName());
  }

  @AfterEach
  void close() {
    client.close();
  }

  @Test
  void everyKindOfValueComesBack() {
    ByteString blob = ByteString.copyFrom(new byte[] {0, -1});
    Map<String, Object> columns = Map.of("t", "é😀", "i", -5L, "r", 0.5, "f", true, "b", blob);
    Key key = new Key(blob, blob);
    long version = table.put(key, columns);
    assertEquals(new Row(key, columns, version, Optional.empty()), table.get(key).orElseThrow());

    table.write(Mutation.update(key, Collections.singletonMap("t", null)).ttl(Duration.ofDays(1)));
    Row updated = table.get(key).orElseThrow();
    assertTrue(updated.text("t") == null && updated.expiresAt().isPresent());
    table.delete(key);
    assertEquals(Optional.empty(), table.get(key));
  }

  @Test
  void badInputIsNamedAndChangesNothing() {
    final Mutation put = Mutation.put(ADA, Map.of("n", 1));
    String half = String.valueOf(Character.MIN_HIGH_SURROGATE);
    assertFails(Kind.INVALID, () -> table.put(Key.of(half, ""), Map.of()));
    assertFails(Kind.INVALID, () -> table.put(ADA, Map.of("n", 1f)));
    assertFails(Kind.INVALID, () -> table.put(ADA, Map.of("n", new byte[2 << 20])));
    assertFails(Kind.INVALID, () -> table.put(ADA, Map.of("n", new byte[9 << 20])));
    assertFails(Kind.INVALID, () -> table.write(put, Mutation.delete(GRACE)));
    assertFails(Kind.INVALID, () -> table.write());
    assertFails(Kind.INVALID, () -> Client.of("no-port"));
    assertFails(Kind.VERSION_DIFFERS, () -> table.write(put.ifVersion(7)));
    assertFails(Kind.NO_SUCH_TABLE, () -> client.table("absent").get(ADA));
    try (Client stranger = Cluster.connect(Cluster.CERTS, "stranger")) {
      assertFails(Kind.DENIED, () -> stranger.table(table.name).write(put));
    }
    assertEquals(0, table.scanAll().count());
  }

  @Test
  void oneThreadCanHaveManyWritesUnderWay() {
    List<CompletableFuture<Table.Written>> writes =
        Stream.generate(() -> table.writeAsync(Mutation.add(ADA, "n", 1))).limit(500).toList();
    List<Long> sums = writes.stream().map(it -> it.join().rows().get(0).integer("n")).toList();
    List<Long> eachOnce = LongStream.rangeClosed(1, 500).boxed().toList();
    assertEquals(eachOnce, sums.stream().sorted().toList());
    // What follows a future may block on the same client.
    assertEquals(501, table.getAsync(ADA).thenApply(row -> table.add(ADA, "n", 1)).join());
  }

  @Test
  void rowsComeInPages() {
    List<Key> keys = IntStream.range(1000, 2100).mapToObj(it -> Key.of("p", "" + it)).toList();
    table.write(
        keys.stream()
            .map(key -> Mutation.put(key, Map.of("v", key.sortText())))
            .toArray(Mutation[]::new));
    assertEquals(keys, table.scanAll().map(Row::key).toList());
    assertEquals(1100, table.getMany(keys).size());
    Scan some = Scan.of("p").from("1001").before("1006").backward().pageRows(2);
    assertEquals(List.of("1005", "1004", "1003", "1002", "1001"), values(table.scan(some)));

    table.schema().createIndex("v");
    table.schema().awaitIndex("v");
    Query last = Query.by("v").from("2097").pageRows(2);
    assertEquals(List.of("2097", "2098", "2099"), values(table.query(last)));
    table.schema().dropIndex("v");
    assertEquals(Map.of(), table.schema().describe().indexes());

    assertTrue(client.listTables().contains(table.name));
    client.dropTable(table.name);
    client.dropTable(table.name);
    assertFalse(client.listTables().contains(table.name));
  }

  @Test
  void globalIndexesFindRowsAndRefuseDuplicates() {
    table.schema().createUniqueIndex("v");
    table.schema().createGlobalIndex("team", "city");
    table.schema().awaitGlobalIndex("v");
    table.schema().awaitGlobalIndex("city", "team");
    table.put(ADA, Map.of("v", "a", "team", 1, "city", "x"));
    table.put(GRACE, Map.of("v", "g", "team", 1, "city", "x"));
    assertFails(Kind.DUPLICATE, () -> table.update(GRACE, Map.of("v", "a")));
    assertEquals(Optional.of(ADA), table.lookUpOne(Map.of("v", "a")).map(Row::key));
    assertEquals(Optional.empty(), table.lookUpOne(Map.of("v", "z")));
    assertEquals(2, table.lookUp(Map.of("team", 1, "city", "x")).count());
    table.schema().dropGlobalIndex("v");
    assertFails(Kind.INVALID, () -> table.lookUpOne(Map.of("v", "a")));
  }

  @Test
  void transactionsNumberResultsAndFailuresAsTheirCallerDid() {
    table.put(ADA, Map.of("n", 5));
    Transaction transfer =
        new Transaction()
            .get(table, ADA)
            .write(table, Mutation.add(GRACE, "n", 3))
            .get(table, GRACE)
            .write(table, Mutation.add(ADA, "n", -3).onlyIf(Condition.atLeast("n", 3)));
    Transaction.Committed committed = client.transact(transfer);
    assertEquals(List.of(3L, 2L), committed.added().stream().map(it -> it.integer("n")).toList());
    assertEquals(5, committed.found().get(0).orElseThrow().integer("n"));
    assertEquals(Optional.empty(), committed.found().get(1));
    var unmet = assertThrows(ConditionFailedException.class, () -> client.transact(transfer));
    assertEquals(1, unmet.mutation());
    assertEquals(2, unmet.row().orElseThrow().integer("n"));

    table.fenced("lock", 2).delete(ADA);
    Transaction stale = new Transaction().write(table, Mutation.delete(GRACE));
    stale.write(table.fenced("lock", 1), Mutation.delete(ADA));
    assertFails(Kind.FENCED, () -> client.transact(stale));
    assertTrue(table.get(GRACE).isPresent());
  }

  @Test
  void transactionsWithTheCallersOwnIdTakeEffectOnce() {
    ByteString session = client.newSession();
    Mutation[] adds = {Mutation.add(ADA, "n", 1), Mutation.add(GRACE, "n", 1)};
    Transaction both = new Transaction().once(session, 1).write(table, adds);
    try (Client other = Cluster.connect(Cluster.CERTS, "root")) {
      Transaction again = new Transaction().once(session, 1);
      again.write(other.table(table.name), adds);
      assertEquals(client.transact(both), other.transactAsync(again).join());
    }
    assertEquals(1, table.add(GRACE, "n", 0));
  }

  @Test
  void thePartThatIsBusiestMayBeMovedToTheFront() {
    for (long count = 1; count <= 20; count++) {
      Transaction both = new Transaction();
      both.write(table, Mutation.add(Key.of("" + count, ""), "n", -1), Mutation.add(ADA, "n", 1));
      List<Row> added = client.transact(both).added();
      assertEquals(List.of(-1L, count), added.stream().map(it -> it.integer("n")).toList());
    }
  }

  @Test
  void bodiesRunAgainIfWhatTheyReadHasChanged() {
    List<Long> seen = new ArrayList<>();
    client.transaction(
        draft -> {
          long count = draft.get(table, ADA).map(row -> row.integer("n")).orElse(0L);
          if (seen.add(count) && count < 2) {
            table.add(ADA, "n", 1);
          }
          draft.get(table, GRACE);
          if (count == 1) {
            throw new IllegalStateException("it rests on a row that has changed");
          }
          draft.write(table, Mutation.put(GRACE, Map.of("n", count)));
          return null;
        });
    assertEquals(List.of(0L, 1L, 2L), seen);
    assertEquals(2, table.get(GRACE).orElseThrow().integer("n"));
  }

  @Test
  void watchesGoOnFromTheirCursorAndAfterAnInterruption() {
    table.schema().configureFeed(Duration.ofHours(1));
    table.put(ADA, Map.of());
    ByteString cursor;
    try (Watcher watcher = table.watch(Watch.table().withRows())) {
      Watcher.Batch batch = nextWithChanges(watcher);
      assertEquals(Watcher.Change.Kind.EXISTING, batch.changes().get(0).kind());
      cursor = batch.cursor();
    }
    Watcher watcher = table.watch(Watch.table().after(cursor));
    Thread.currentThread().interrupt();
    assertFails(Kind.REFUSED, () -> nextWithChanges(watcher));
    assertTrue(Thread.interrupted());
    table.delete(ADA);
    assertTrue(nextWithChanges(watcher).changes().get(0).removes());
    watcher.close();
    assertFails(Kind.INVALID, watcher::next);
  }

  private static Watcher.Batch nextWithChanges(Watcher watcher) {
    return Stream.generate(watcher::next).filter(it -> !it.changes().isEmpty()).findFirst().get();
  }

  private static List<String> values(Stream<Row> rows) {
    return rows.map(row -> row.text("v")).toList();
  }
}
