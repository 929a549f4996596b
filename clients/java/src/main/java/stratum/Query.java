package stratum;

import stratum.table.v1.QueryIndexRequest;

/** Which rows to find by an index. A bound matches only values of its own kind. */
public final class Query {
  final QueryIndexRequest request;

  private Query(QueryIndexRequest.Builder request) {
    this.request = request.build();
  }

  /** All rows that have this column. */
  public static Query by(String column) {
    return new Query(QueryIndexRequest.newBuilder().setColumn(Values.checked(column)));
  }

  public Query equalTo(Object value) {
    return new Query(request.toBuilder().setEquals(Values.toMessage(request.getColumn(), value)));
  }

  public Query from(Object value) {
    return new Query(request.toBuilder().setFrom(Values.toMessage(request.getColumn(), value)));
  }

  public Query before(Object value) {
    return new Query(request.toBuilder().setTo(Values.toMessage(request.getColumn(), value)));
  }

  /** Fetches at most so many at once. The server has limits of its own. */
  public Query pageRows(int rows) {
    return new Query(request.toBuilder().setLimit(Values.count(rows)));
  }
}
