package stratum;

import com.google.protobuf.ByteString;

/**
 * Names a row. Rows with one partition are kept together in the bytewise order of their sort keys,
 * and can be scanned and written together.
 */
public record Key(ByteString partition, ByteString sort) {
  /** Takes both as UTF-8. */
  public static Key of(String partition, String sort) {
    return new Key(Values.utf8(partition), Values.utf8(sort));
  }

  public String partitionText() {
    return partition.toStringUtf8();
  }

  public String sortText() {
    return sort.toStringUtf8();
  }

  stratum.table.v1.Key toMessage() {
    return stratum.table.v1.Key.newBuilder().setPartition(partition).setSort(sort).build();
  }

  @Override
  public String toString() {
    return partitionText() + "/" + sortText();
  }
}
