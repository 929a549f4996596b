package stratum;

import com.google.protobuf.ByteString;
import stratum.table.v1.ScanRequest;

/** Which of a partition's rows to read. It never changes, so each method gives another. */
public final class Scan {
  final ScanRequest request;

  private Scan(ScanRequest.Builder request) {
    this.request = request.build();
  }

  public static Scan of(ByteString partition) {
    return new Scan(ScanRequest.newBuilder().setPartition(partition));
  }

  public static Scan of(String partition) {
    return of(Values.utf8(partition));
  }

  /** Begins at this sort key. */
  public Scan from(ByteString sort) {
    return new Scan(request.toBuilder().setFrom(sort));
  }

  public Scan from(String sort) {
    return from(Values.utf8(sort));
  }

  /** Stops before this sort key, unless it is empty. */
  public Scan before(ByteString sort) {
    return new Scan(request.toBuilder().setTo(sort));
  }

  public Scan before(String sort) {
    return before(Values.utf8(sort));
  }

  /** Gives the same rows, last first. */
  public Scan backward() {
    return new Scan(request.toBuilder().setBackward(true));
  }

  /** Fetches at most so many at once. The server has limits of its own. */
  public Scan pageRows(int rows) {
    return new Scan(request.toBuilder().setLimit(Values.count(rows)));
  }
}
