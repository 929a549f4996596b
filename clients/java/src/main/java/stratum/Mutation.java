package stratum;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Map;
import stratum.table.v1.Mutation.Add;
import stratum.table.v1.Mutation.Builder;
import stratum.table.v1.Mutation.Delete;
import stratum.table.v1.Mutation.Put;
import stratum.table.v1.Mutation.Update;

/** What a write does to one row. It never changes, so each method gives another. */
public final class Mutation {
  final stratum.table.v1.Mutation message;

  private Mutation(Builder builder) {
    message = builder.build();
  }

  /** Replaces the whole row. A column whose value is null is left out. */
  public static Mutation put(Key key, Map<String, ?> columns) {
    Put.Builder put = Put.newBuilder().putAllColumns(updateOf(columns).getColumnsMap());
    return new Mutation(at(key).setPut(put));
  }

  /**
   * Sets some columns, and removes those whose values are null. It leaves the others and the row's
   * TTL as they are, and creates the row if there is none.
   */
  public static Mutation update(Key key, Map<String, ?> columns) {
    return new Mutation(at(key).setUpdate(updateOf(columns)));
  }

  /** Adds to an integer column. A missing row or column counts as zero. */
  public static Mutation add(Key key, String column, long amount) {
    Add.Builder add = Add.newBuilder().setColumn(Values.checked(column)).setAmount(amount);
    return new Mutation(at(key).setAdd(add));
  }

  /** Removes the row, if there is one. */
  public static Mutation delete(Key key) {
    return new Mutation(at(key).setDelete(Delete.getDefaultInstance()));
  }

  /** Changes nothing. Give it a version or conditions, for the write to depend on. */
  public static Mutation check(Key key) {
    return new Mutation(at(key));
  }

  /** Fails the whole write unless all of these held before its first change. */
  public Mutation onlyIf(Condition... conditions) {
    Builder builder = message.toBuilder();
    for (Condition condition : conditions) {
      builder.addConditions(condition.message);
    }
    return new Mutation(builder);
  }

  /** Fails the whole write unless the row is at this version. Zero stands for no row. */
  public Mutation ifVersion(long version) {
    return new Mutation(message.toBuilder().setIfVersion(version));
  }

  /** Has the row of a put or an update deleted this long after the write. Zero means never. */
  public Mutation ttl(Duration ttl) {
    Builder builder = message.toBuilder();
    switch (message.getChangeCase()) {
      case PUT -> builder.getPutBuilder().setTtlMs(Values.millisOf(ttl));
      case UPDATE -> builder.getUpdateBuilder().setTtlMs(Values.millisOf(ttl));
      default -> throw StratumException.invalid("only a put or an update can give a row a TTL");
    }
    return new Mutation(builder);
  }

  ByteString partition() {
    return message.getKey().getPartition();
  }

  boolean changes() {
    return message.getChangeCase() != stratum.table.v1.Mutation.ChangeCase.CHANGE_NOT_SET;
  }

  private static Builder at(Key key) {
    return stratum.table.v1.Mutation.newBuilder().setKey(key.toMessage());
  }

  private static Update.Builder updateOf(Map<String, ?> columns) {
    Update.Builder update = Update.newBuilder();
    for (Map.Entry<String, ?> column : columns.entrySet()) {
      String name = Values.checked(column.getKey());
      if (column.getValue() == null) {
        update.addRemove(name);
      } else {
        update.putColumns(name, Values.toMessage(name, column.getValue()));
      }
    }
    return update;
  }
}
