package stratum;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import stratum.table.v1.BatchGetRequest;
import stratum.table.v1.Call;
import stratum.table.v1.GetResponse;
import stratum.table.v1.LookUpRequest;
import stratum.table.v1.QueryIndexRequest;
import stratum.table.v1.Reply;
import stratum.table.v1.RowsPage;
import stratum.table.v1.ScanRequest;
import stratum.table.v1.ScanResponse;
import stratum.table.v1.ScanTableRequest;
import stratum.table.v1.TableStoreGrpc;

/** One read that may take several calls. */
final class Pages {
  private static final int BATCH_KEYS_MAX = 1000;

  private final Table table;

  /** That of a scan's first page. */
  private int tableId;

  Pages(Table table) {
    this.table = table;
  }

  Map<Key, Row> getMany(List<Key> keys) {
    Map<Key, Row> found = new HashMap<>();
    for (int done = 0; done < keys.size(); ) {
      BatchGetRequest.Builder request = BatchGetRequest.newBuilder().setTable(table.name);
      keys.subList(done, Math.min(keys.size(), done + BATCH_KEYS_MAX))
          .forEach(key -> request.addKeys(key.toMessage()));
      List<GetResponse> results =
          ask(TableStoreGrpc.getBatchGetMethod(), request.build()).getResultsList();
      if (results.isEmpty()) {
        throw StratumException.misfit();
      }
      results.forEach(result -> Row.foundBy(result).ifPresent(row -> found.put(row.key(), row)));
      done += results.size();
    }
    return found;
  }

  Stream<Row> scan(ScanRequest first) {
    return rowsOf(next -> scanPage(first.toBuilder().setTable(table.name), next));
  }

  Stream<Row> scanAll() {
    ScanTableRequest.Builder request = ScanTableRequest.newBuilder().setTable(table.name);
    return rowsOf(next -> ask(TableStoreGrpc.getScanTableMethod(), request.setPage(next).build()));
  }

  Stream<Row> query(QueryIndexRequest first) {
    QueryIndexRequest.Builder request = first.toBuilder().setTable(table.name);
    return rowsOf(next -> ask(TableStoreGrpc.getQueryIndexMethod(), request.setPage(next).build()));
  }

  Stream<Row> lookUp(Map<String, ?> values, int limit) {
    LookUpRequest.Builder request = LookUpRequest.newBuilder().setTable(table.name).setLimit(limit);
    values.forEach(
        (name, value) -> request.putValues(Values.checked(name), Values.toMessage(name, value)));
    // It is routed as a partition would be whose key is the values, in the order of their names.
    ByteString route =
        values.keySet().stream()
            .sorted(
                Comparator.comparing(Values::utf8, ByteString.unsignedLexicographicalComparator()))
            .map(name -> request.getValuesOrThrow(name).toByteString())
            .reduce(ByteString.EMPTY, ByteString::concat);
    return rowsOf(
        next -> read(route, Call.newBuilder().setLookUp(request.setPage(next))).getLookUp());
  }

  private RowsPage scanPage(ScanRequest.Builder request, ByteString next) {
    if (!next.isEmpty()) {
      request = request.getBackward() ? request.setTo(next) : request.setFrom(next);
    }
    ScanResponse page = read(request.getPartition(), Call.newBuilder().setScan(request)).getScan();
    if (tableId == 0) {
      tableId = page.getTableId();
    } else if (page.getTableId() != 0 && page.getTableId() != tableId) {
      throw StratumException.invalid("the table has been dropped and created again; scan it anew");
    }
    RowsPage.Builder rows = RowsPage.newBuilder().addAllRows(page.getRowsList());
    return (page.hasNext() ? rows.setNext(page.getNext()) : rows).build();
  }

  private Reply read(ByteString partition, Call.Builder call) {
    return Futures.awaitRead(table.calls.read(partition, call.build(), table.deadline()));
  }

  private <Q extends Message, R> R ask(MethodDescriptor<Q, R> method, Q request) {
    Retry retry = table.readAnywhere(table.deadline(), Retry.CALL_PATIENCE);
    return Futures.awaitRead(retry.ask(method, request));
  }

  /** {@code fetch} is given nothing for the first page, and then each page's {@code next}. */
  private static Stream<Row> rowsOf(Function<ByteString, RowsPage> fetch) {
    Spliterator<Row> all =
        new Spliterators.AbstractSpliterator<>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private RowsPage page = RowsPage.newBuilder().setNext(ByteString.EMPTY).build();
          private Iterator<stratum.table.v1.Row> rows = Collections.emptyIterator();

          @Override
          public boolean tryAdvance(Consumer<? super Row> action) {
            while (!rows.hasNext()) {
              if (!page.hasNext()) {
                return false;
              }
              page = fetch.apply(page.getNext());
              rows = page.getRowsList().iterator();
            }
            action.accept(Row.of(rows.next()));
            return true;
          }
        };
    return StreamSupport.stream(all, false);
  }
}
