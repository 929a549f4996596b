package stratum;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import stratum.table.v1.Call;
import stratum.table.v1.PartResult;
import stratum.table.v1.Reply;
import stratum.table.v1.TransactRequest;
import stratum.table.v1.TransactResponse;
import stratum.table.v1.WriteId;

/**
 * Mutations and gets in up to 100 partitions of any tables of one cluster, for {@link
 * Client#transact}. Conditions and gets see the rows as they were before any change. Change it on
 * one thread, and not while it is being sent.
 */
public final class Transaction {
  private final Map<Place, Part> parts = new LinkedHashMap<>();

  /** All of them, in the order in which they were added. */
  private final List<Write> writes = new ArrayList<>();

  /** The table of each mutation and get. */
  private final List<Table> tables = new ArrayList<>();

  private int gets;
  private Part fenced;
  private WriteId id;

  /**
   * The result of a transaction.
   *
   * @param found what each get found, in order
   * @param added the row that each add produced, in order, with a version of zero
   */
  public record Committed(List<Optional<Row>> found, List<Row> added) {}

  private record Place(String table, ByteString partition) {}

  private record Write(Table table, Mutation mutation) {}

  /** All that is for one partition, with the numbers of those mutations and gets in the whole. */
  private static final class Part {
    final stratum.table.v1.Part.Builder message = stratum.table.v1.Part.newBuilder();
    final List<Integer> mutations = new ArrayList<>();
    final List<Integer> gets = new ArrayList<>();
    Table table;
    ByteString partition;
  }

  /** Makes an empty one. */
  public Transaction() {}

  /**
   * Adds mutations, for any partitions. A {@link ConditionFailedException} counts them from the
   * first that was added. If the table is {@linkplain Table#fenced fenced}, so is the transaction.
   */
  public Transaction write(Table table, Mutation... mutations) {
    for (Mutation mutation : mutations) {
      Part part = partOf(table, mutation.partition());
      part.message.addMutations(mutation.message);
      part.mutations.add(writes.size());
      writes.add(new Write(table, mutation));
    }
    return this;
  }

  /** Adds a read. */
  public Transaction get(Table table, Key key) {
    Part part = partOf(table, key.partition());
    part.message.addGets(key.toMessage());
    part.gets.add(gets++);
    return this;
  }

  /**
   * Gives it an ID of the caller's own: a {@linkplain Client#newSession session}, and a number from
   * 1. Any process may then send the same transaction again, as after a crash. It takes effect
   * once, and gets the first answer. Only a failed condition says anything of the earlier calls.
   * Its partitions keep the order of the first try, so name the busiest first.
   */
  public Transaction once(ByteString session, long request) {
    id = WriteId.newBuilder().setSession(session).setRequest(request).build();
    return this;
  }

  int mutationCount() {
    return writes.size();
  }

  /** Adds a get of the row of the other's mutation with this number. */
  Transaction getRowOf(Transaction other, int mutation) {
    Write write = other.writes.get(mutation);
    ByteString sort = write.mutation.message.getKey().getSort();
    return get(write.table, new Key(write.mutation.partition(), sort));
  }

  boolean onlyChecksAbsence(int mutation) {
    stratum.table.v1.Mutation message = writes.get(mutation).mutation.message;
    return message.getChangeCase() == stratum.table.v1.Mutation.ChangeCase.CHANGE_NOT_SET
        && message.hasIfVersion()
        && message.getIfVersion() == 0;
  }

  Transaction followedBy(Transaction later) {
    Transaction both = new Transaction();
    writes.forEach(it -> both.write(it.table, it.mutation));
    later.writes.forEach(it -> both.write(it.table, it.mutation));
    return both;
  }

  CompletableFuture<Committed> send(Client client) {
    tables.forEach(client::checkOwns);
    if (parts.isEmpty()) {
      return CompletableFuture.completedFuture(new Committed(List.of(), List.of()));
    }
    List<Part> order = new ArrayList<>(parts.values());
    // A fence is checked with the first part.
    Collections.swap(order, 0, Math.max(0, order.indexOf(fenced)));
    long deadline = client.deadline();
    return sendIn(order, id == null, deadline)
        .thenCompose(
            reply -> {
              int busiest = reply.getTransact().getReorder();
              if (busiest <= 0 || busiest >= order.size()) {
                return CompletableFuture.completedFuture(reply);
              }
              Collections.swap(order, 0, busiest);
              return sendIn(order, false, deadline);
            })
        .thenApply(reply -> outcome(order, reply.getTransact()));
  }

  private Part partOf(Table table, ByteString partition) {
    if (table.fence != null && fenced != null) {
      if (!table.name.equals(fenced.table.name) || !table.fence.equals(fenced.table.fence)) {
        throw StratumException.invalid("a transaction can have one fence, in one table");
      }
    }
    tables.add(table);
    Part part = parts.computeIfAbsent(new Place(table.name, partition), place -> new Part());
    if (part.table == null || table.fence != null) {
      part.table = table;
      part.partition = partition;
      part.message.setTable(table.name);
    }
    if (fenced == null && table.fence != null) {
      fenced = part;
    }
    return part;
  }

  private CompletableFuture<Reply> sendIn(List<Part> order, boolean mayReorder, long deadline) {
    TransactRequest.Builder request = TransactRequest.newBuilder().setMayReorder(mayReorder);
    order.forEach(part -> request.addParts(part.message));
    if (fenced != null) {
      request.setFence(fenced.table.fence);
    }
    Calls calls = order.get(0).table.calls;
    ByteString partition = order.get(0).partition;
    if (id != null) {
      return calls.writeAsNumbered(partition, callOf(request.setId(id)), deadline);
    } else if (fenced == null && writes.stream().noneMatch(it -> it.mutation.changes())) {
      return calls.read(partition, callOf(request), deadline);
    }
    // Only the first part's shard would know that an earlier attempt took effect.
    return calls.writeOnce(
        partition,
        (own, isInDoubt) -> callOf(request.setId(own).setMayReorder(mayReorder && !isInDoubt)),
        deadline);
  }

  private static Call callOf(TransactRequest.Builder request) {
    return Call.newBuilder().setTransact(request).build();
  }

  private Committed outcome(List<Part> order, TransactResponse response) {
    if (response.hasUnmet()) {
      Part failed = order.get(response.getFailedPart());
      int mutation = failed.mutations.get(response.getUnmet().getMutation());
      throw new ConditionFailedException(mutation, response.getUnmet());
    } else if (!response.getApplied() || response.getResultsCount() != order.size()) {
      throw StratumException.misfit();
    }
    Map<Integer, Optional<Row>> found = new TreeMap<>();
    Map<Integer, Row> added = new TreeMap<>();
    for (int index = 0; index < order.size(); index++) {
      Part part = order.get(index);
      PartResult result = response.getResults(index);
      for (int at = 0; at < part.gets.size(); at++) {
        found.put(part.gets.get(at), Row.foundBy(result.getGets(at)));
      }
      Iterator<stratum.table.v1.Row> rows = result.getRowsList().iterator();
      for (int number : part.mutations) {
        if (writes.get(number).mutation.message.hasAdd() && rows.hasNext()) {
          added.put(number, Row.of(rows.next().toBuilder().clearVersion().build()));
        }
      }
    }
    return new Committed(List.copyOf(found.values()), List.copyOf(added.values()));
  }
}
