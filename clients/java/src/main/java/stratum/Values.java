package stratum;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import stratum.table.v1.Value;

/** Java's values as the protocol has them, and back. */
final class Values {
  /** Stands for any longer time, which might not fit a long. */
  private static final Duration FOR_EVER = Duration.ofDays(1000 * 365);

  private Values() {}

  static Value toMessage(String column, Object value) {
    Value.Builder message = Value.newBuilder();
    if (value instanceof String text) {
      message.setText(checked(text));
    } else if (value instanceof Long || value instanceof Integer) {
      message.setInteger(((Number) value).longValue());
    } else if (value instanceof Double real) {
      message.setReal(real);
    } else if (value instanceof Boolean flag) {
      message.setFlag(flag);
    } else if (value instanceof ByteString blob) {
      message.setBlob(blob);
    } else if (value instanceof byte[] blob) {
      message.setBlob(ByteString.copyFrom(blob));
    } else {
      throw StratumException.invalid(
          "column %s is %s; give a String, Long, Integer, Double, Boolean, ByteString or byte[]"
              .formatted(column, value == null ? "null" : "a " + value.getClass().getName()));
    }
    return message.build();
  }

  /** It is empty for a kind that is newer than this client. */
  static Optional<Object> fromMessage(Value value) {
    return switch (value.getKindCase()) {
      case BLOB -> Optional.of(value.getBlob());
      case TEXT -> Optional.of(value.getText());
      case INTEGER -> Optional.of(value.getInteger());
      case REAL -> Optional.of(value.getReal());
      case FLAG -> Optional.of(value.getFlag());
      case KIND_NOT_SET -> Optional.empty();
    };
  }

  static ByteString utf8(String text) {
    return ByteString.copyFromUtf8(checked(text));
  }

  /** Java would encode half of a surrogate pair as "?", and so make two keys into one. */
  static String checked(String text) {
    if (text.codePoints().anyMatch(it -> Character.getType(it) == Character.SURROGATE)) {
      throw StratumException.invalid("the text has half of a surrogate pair; give whole ones");
    }
    return text;
  }

  /** It is zero, which stands for none, only for zero. */
  static long millisOf(Duration duration) {
    if (duration.isNegative()) {
      throw StratumException.invalid("the time " + duration + " is negative");
    }
    Duration bounded = duration.compareTo(FOR_EVER) < 0 ? duration : FOR_EVER;
    return duration.isZero() ? 0 : Math.max(1, bounded.toMillis());
  }

  /** The protocol would take a negative number for a huge one. */
  static int count(int count) {
    if (count < 0) {
      throw StratumException.invalid("the count " + count + " is negative");
    }
    return count;
  }

  static Optional<Instant> timeOf(long millis) {
    long bounded = millis < 0 ? Long.MAX_VALUE : millis;
    return millis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(bounded));
  }
}
