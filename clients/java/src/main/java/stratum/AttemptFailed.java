package stratum;

import io.grpc.Metadata;
import io.grpc.Status;
import stratum.table.v1.Code;
import stratum.table.v1.Failure;

/** What one node made of one attempt. Its {@link Retry} decides what that means for the call. */
final class AttemptFailed extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Metadata.Key<String> PUSHBACK =
      Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);

  final transient Node node;
  final Code code;
  final long retryAfterMillis;

  AttemptFailed(Node node, Code code, String message, long retryAfterMillis) {
    super(message, null, false, false);
    this.node = node;
    this.code = code;
    this.retryAfterMillis = retryAfterMillis;
  }

  static AttemptFailed of(Node node, Failure failure) {
    long retryAfter = Integer.toUnsignedLong(failure.getRetryAfterMs());
    return new AttemptFailed(node, failure.getCode(), failure.getMessage(), retryAfter);
  }

  /** For one that got no reply. */
  static AttemptFailed lost(Node node, boolean wasSent, String why) {
    return new AttemptFailed(node, wasSent ? Code.CODE_OUTCOME_UNKNOWN : Code.CODE_REFUSED, why, 0);
  }

  /**
   * UNAVAILABLE proves no refusal, since a transport that breaks says the same. Nor does a code
   * with no trailers: gRPC itself says that a stream which was reset is overloaded.
   */
  static AttemptFailed ofStatus(Node node, boolean wasSent, Status status, Metadata trailers) {
    Code code = codeOf(status);
    if (code == Code.CODE_OUTCOME_UNKNOWN
        || code == Code.CODE_OVERLOADED && trailers.keys().isEmpty()) {
      node.small.probe();
      return lost(node, wasSent && !ClusterName.isRefusal(describe(status)), describe(status));
    }
    String pushback = String.valueOf(trailers.get(PUSHBACK));
    long retryAfter = pushback.matches("\\d{1,10}") ? Long.parseLong(pushback) : 0;
    return new AttemptFailed(node, code, describe(status), retryAfter);
  }

  static String describe(Status status) {
    String said = status.getDescription() == null ? "" + status.getCode() : status.getDescription();
    Throwable cause = status.getCause();
    while (cause != null && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return (cause == null ? said : said + ": " + cause.getMessage()).replace('\n', ' ');
  }

  private static Code codeOf(Status status) {
    return switch (status.getCode()) {
      case INVALID_ARGUMENT -> Code.CODE_INVALID;
      case NOT_FOUND -> Code.CODE_NO_SUCH_TABLE;
      case RESOURCE_EXHAUSTED -> Code.CODE_OVERLOADED;
      case FAILED_PRECONDITION -> Code.CODE_SESSION_EXPIRED;
      case ABORTED -> Code.CODE_FENCED;
      case PERMISSION_DENIED -> Code.CODE_DENIED;
      case OUT_OF_RANGE -> Code.CODE_CURSOR_TOO_OLD;
      default -> Code.CODE_OUTCOME_UNKNOWN;
    };
  }
}
