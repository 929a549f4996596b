package stratum;

import java.util.Optional;
import stratum.table.v1.Unmet;

/** A mutation's conditions or version did not hold, so nothing changed. */
public final class ConditionFailedException extends StratumException {
  private static final long serialVersionUID = 1;

  private final int mutation;
  private final Unmet unmet;

  ConditionFailedException(int mutation, Unmet unmet) {
    super(Kind.CONDITION_FAILED, "mutation " + mutation + " does not find its row as it requires");
    this.mutation = mutation;
    this.unmet = unmet;
  }

  /** Which one it was, from 0. */
  public int mutation() {
    return mutation;
  }

  /** That mutation's row, unless there is none or this client may not read it. */
  public Optional<Row> row() {
    return unmet.hasRow() ? Optional.of(Row.of(unmet.getRow())) : Optional.empty();
  }

  ConditionFailedException renumbered(int mutation) {
    return new ConditionFailedException(mutation, unmet);
  }
}
