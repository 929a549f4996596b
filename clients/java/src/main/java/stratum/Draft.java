package stratum;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import stratum.StratumException.Kind;
import stratum.table.v1.Fence;

/** One run of the body of {@link Client#transaction}. It is for one thread. */
public final class Draft {
  private static final long PAUSE_MILLIS_MAX = 250;
  private static final Set<Kind> NO_VERDICT =
      Set.of(Kind.OUTCOME_UNKNOWN, Kind.REFUSED, Kind.OVERLOADED);

  private final Client client;
  private final Map<RowName, Optional<Row>> read = new HashMap<>();

  /** A mutation for each row that was read, which holds if the row is still so. */
  private final Transaction checks = new Transaction();

  private final Transaction writes = new Transaction();

  /** As for a missing table. The body has seen that, too. */
  private int failedGets;

  /** A get under another fence is made anew, since it is the check that bears the fence. */
  private record RowName(String table, Key key, Fence fence) {}

  private Draft(Client client) {
    this.client = client;
  }

  /**
   * Like {@link Table#get}. It does not show this run's own writes. Rows may be from different
   * instants, but then the run does not count.
   */
  public Optional<Row> get(Table table, Key key) {
    client.checkOwns(table);
    RowName name = new RowName(table.name, key, table.fence);
    return read.computeIfAbsent(name, unread -> getAnew(table, key));
  }

  /** They are sent once the body has returned. */
  public void write(Table table, Mutation... mutations) {
    writes.write(table, mutations);
  }

  static <T> T run(Client client, Function<Draft, T> body) {
    long deadline = client.deadline();
    for (long pause = Retry.PAUSE_MIN; ; pause = Math.min(2 * pause, PAUSE_MILLIS_MAX)) {
      Draft draft = new Draft(client);
      T result = null;
      boolean hasReturned = false;
      try {
        result = body.apply(draft);
        hasReturned = true;
      } catch (Throwable thrown) {
        // That includes a failed assertion, and a checked exception from another language.
        if (draft.isFromOneInstant()) {
          throw thrown;
        }
      }
      if (hasReturned && draft.commit()) {
        return result;
      }
      if (Loop.now() + pause >= deadline) {
        throw new StratumException(Kind.REFUSED, "the time is up, and the rows kept changing");
      }
      client.pause(ThreadLocalRandom.current().nextLong(pause));
    }
  }

  private Optional<Row> getAnew(Table table, Key key) {
    try {
      Optional<Row> row = table.get(key);
      checks.write(table, Mutation.check(key).ifVersion(row.map(Row::version).orElse(0L)));
      return row;
    } catch (StratumException failed) {
      failedGets++;
      throw failed;
    }
  }

  /** Says whether the run counts. */
  private boolean commit() {
    if (writes.mutationCount() == 0) {
      return isFromOneInstant();
    }
    try {
      client.transact(checks.followedBy(writes));
      return true;
    } catch (ConditionFailedException failed) {
      int own = failed.mutation() - checks.mutationCount();
      if (own >= 0 && isConfirmed(own, failed)) {
        throw failed.renumbered(own);
      }
      return false;
    } catch (StratumException failed) {
      // The writes may have been made from a row that had changed by then.
      if (NO_VERDICT.contains(failed.kind()) || areChecksMet()) {
        throw failed;
      }
      return false;
    }
  }

  /**
   * A node takes the body's own check of absence for that of a read, and may name either if both
   * fail. So that row must be seen again, at an instant at which all reads hold.
   */
  private boolean isConfirmed(int own, ConditionFailedException failed) {
    if (failed.row().isEmpty()
        || !read.containsValue(Optional.empty())
        || !writes.onlyChecksAbsence(own)) {
      return areChecksMet();
    }
    return ifChecksAreMet(checks.getRowOf(writes, own))
        .flatMap(committed -> committed.found().get(0))
        .isPresent();
  }

  /** One get is so by itself. */
  private boolean isFromOneInstant() {
    return checks.mutationCount() + failedGets < 2 || areChecksMet();
  }

  private boolean areChecksMet() {
    return ifChecksAreMet(checks).isPresent();
  }

  private Optional<Transaction.Committed> ifChecksAreMet(Transaction transaction) {
    try {
      return Optional.of(client.transact(transaction));
    } catch (StratumException failed) {
      if (failed.kind() == Kind.CONDITION_FAILED || failed.kind() == Kind.NO_SUCH_TABLE) {
        return Optional.empty();
      }
      throw failed;
    }
  }
}
