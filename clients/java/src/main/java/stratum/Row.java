package stratum;

import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import stratum.table.v1.GetResponse;

/**
 * What a table has under one key.
 *
 * @param columns each is a String, a ByteString, a Long, a Double or a Boolean
 * @param version is greater after every write to this key, and is never used again
 * @param expiresAt when it will be deleted, by its shard's time
 */
public record Row(Key key, Map<String, Object> columns, long version, Optional<Instant> expiresAt) {
  /** The value of a text column, or null if the row lacks it. */
  public String text(String column) {
    return (String) columns.get(column);
  }

  /** The value of an integer column. A missing one counts as 0, as it does for an add. */
  public long integer(String column) {
    return (Long) columns.getOrDefault(column, 0L);
  }

  static Row of(stratum.table.v1.Row row) {
    Map<String, Object> columns = new TreeMap<>();
    row.getColumnsMap()
        .forEach((name, value) -> Values.fromMessage(value).ifPresent(it -> columns.put(name, it)));
    Key key = new Key(row.getKey().getPartition(), row.getKey().getSort());
    Optional<Instant> end = Values.timeOf(row.getExpiresAtMs());
    return new Row(key, Collections.unmodifiableMap(columns), row.getVersion(), end);
  }

  static Optional<Row> foundBy(GetResponse get) {
    return get.hasRow() ? Optional.of(of(get.getRow())) : Optional.empty();
  }
}
