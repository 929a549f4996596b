package stratum;

/** Why a call failed. Every kind but {@link Kind#OUTCOME_UNKNOWN} promises that nothing changed. */
public class StratumException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What a caller can do about it. */
  public enum Kind {
    /** The write may have taken effect, or may yet. To call again is to make another write. */
    OUTCOME_UNKNOWN,
    /** No node served the call in time. It is safe to make it again. */
    REFUSED,
    /** The cluster is overloaded, and too many of this client's calls already wait to retry. */
    OVERLOADED,
    /** The same call would fail again. */
    INVALID,
    /** The table was never created, or has been dropped. */
    NO_SUCH_TABLE,
    /** This client lacks a right. */
    DENIED,
    /** In a write with no conditions, a row was not at the version that it had to be at. */
    VERSION_DIFFERS,
    /** The exception is a {@link ConditionFailedException}. */
    CONDITION_FAILED,
    /** The write would give two rows the same values in a unique index. */
    DUPLICATE,
    /** A later holder of the lock of {@link Table#fenced} has written. */
    FENCED,
    /** The feed cannot go on from that cursor. Forget what was read, and watch with the rows. */
    CURSOR_TOO_OLD
  }

  private final Kind kind;

  StratumException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  static StratumException invalid(String message) {
    return new StratumException(Kind.INVALID, message);
  }

  static StratumException misfit() {
    return new StratumException(Kind.OUTCOME_UNKNOWN, Calls.MISFIT);
  }

  public Kind kind() {
    return kind;
  }

  @Override
  public String getMessage() {
    return kind + ": " + super.getMessage();
  }
}
