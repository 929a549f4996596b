package stratum;

import stratum.table.v1.Condition.Test;

/**
 * Compares a column with a value. No comparison holds, not even {@link #notEqual}, if the row or
 * the column is missing, or the column is NaN or of another kind.
 */
public final class Condition {
  final stratum.table.v1.Condition message;

  private Condition(String column, Test test, Object value) {
    var builder = stratum.table.v1.Condition.newBuilder().setColumn(Values.checked(column));
    if (test != Test.TEST_ABSENT && test != Test.TEST_PRESENT) {
      builder.setValue(Values.toMessage(column, value));
    }
    message = builder.setTest(test).build();
  }

  public static Condition equal(String column, Object value) {
    return new Condition(column, Test.TEST_EQUAL, value);
  }

  public static Condition notEqual(String column, Object value) {
    return new Condition(column, Test.TEST_NOT_EQUAL, value);
  }

  public static Condition less(String column, Object value) {
    return new Condition(column, Test.TEST_LESS, value);
  }

  public static Condition atMost(String column, Object value) {
    return new Condition(column, Test.TEST_AT_MOST, value);
  }

  public static Condition greater(String column, Object value) {
    return new Condition(column, Test.TEST_GREATER, value);
  }

  public static Condition atLeast(String column, Object value) {
    return new Condition(column, Test.TEST_AT_LEAST, value);
  }

  /** The row lacks the column, or there is no row. */
  public static Condition absent(String column) {
    return new Condition(column, Test.TEST_ABSENT, null);
  }

  public static Condition present(String column) {
    return new Condition(column, Test.TEST_PRESENT, null);
  }
}
