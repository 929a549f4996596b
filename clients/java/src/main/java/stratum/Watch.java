package stratum;

import com.google.protobuf.ByteString;
import stratum.table.v1.WatchRequest;

/** What to watch, and from where. By itself it gives the changes after its first batch. */
public final class Watch {
  final WatchRequest request;

  private Watch(WatchRequest.Builder request) {
    this.request = request.build();
  }

  public static Watch table() {
    return new Watch(WatchRequest.newBuilder());
  }

  /** Only this partition's rows. */
  public static Watch partition(ByteString partition) {
    if (partition.isEmpty()) {
      throw StratumException.invalid("the partition key is empty; give it at least one byte");
    }
    return new Watch(WatchRequest.newBuilder().setPartition(partition));
  }

  public static Watch partition(String partition) {
    return partition(Values.utf8(partition));
  }

  /**
   * Begins with the rows that there are. Whoever applies every change in order has an exact copy
   * from the first batch that is synced.
   */
  public Watch withRows() {
    return new Watch(request.toBuilder().setWithRows(true));
  }

  /** Goes on after a batch from an earlier watch of the same thing. */
  public Watch after(ByteString cursor) {
    return new Watch(request.toBuilder().setCursor(cursor));
  }
}
