package stratum;

import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Obeys the suite of faults. stratum/tests/processes/clients/driver.rs has the protocol. */
final class Driver {
  private Driver() {}

  public static void main(String[] arguments) {
    Client client = Client.of(arguments[0]);
    ExecutorService threads = Executors.newCachedThreadPool();
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
        .lines()
        .forEach(line -> threads.execute(() -> answer(client, line.split(" "))));
    System.exit(0);
  }

  private static void answer(Client client, String[] order) {
    try {
      System.out.println(order[0] + " ok " + serve(client, order));
    } catch (ConditionFailedException failed) {
      System.out.println(order[0] + " ConditionFailed " + failed.mutation());
    } catch (NoSuchElementException | AssertionError scripted) {
      System.out.println(order[0] + " Failed");
    } catch (StratumException error) {
      String name =
          Stream.of(error.kind().name().split("_"))
              .map(word -> word.charAt(0) + word.substring(1).toLowerCase(java.util.Locale.ROOT))
              .collect(Collectors.joining());
      System.out.println(order[0] + " " + name + " " + error.getMessage());
    }
  }

  private static Object serve(Client client, String[] order) {
    Table plain = client.withTimeout(Duration.ofMillis(Long.parseLong(order[4]))).table("t");
    Table table = order[5].equals("0") ? plain : plain.fenced("lock", Long.parseLong(order[5]));
    Key key = Key.of(order[2], order[3]);
    return switch (order[1]) {
      case "add" -> table.add(key, "n", 1);
      case "get" -> table.get(key).map(row -> row.integer("n")).orElse(0L);
      case "scan" -> join(table.scan(Scan.of(order[2]).pageRows(2)).map(it -> it.key().sortText()));
      case "watch" -> watch(table, order[0]);
      case "create" -> {
        client.createTable(order[2]);
        yield "";
      }
      case "transact" -> join(transact(client, order).map(Driver::sumOf));
      case "transaction" ->
          join(client.transaction(draft -> run(client, draft, order)).map(Driver::sumOf));
      default -> {
        client.close();
        yield "";
      }
    };
  }

  private static Stream<Optional<Row>> transact(Client client, String[] order) {
    Transaction whole = new Transaction();
    takeSteps(client, order, whole::write, whole::get);
    if (order[2].contains("once")) {
      whole.once(ByteString.copyFromUtf8("own"), 7);
    }
    Transaction.Committed done = client.transact(whole);
    return Stream.concat(done.found().stream(), done.added().stream().map(Optional::of));
  }

  private static Stream<Optional<Row>> run(Client client, Draft draft, String[] order) {
    List<Optional<Row>> found = new ArrayList<>();
    takeSteps(client, order, draft::write, (table, key) -> found.add(draft.get(table, key)));
    return found.stream();
  }

  private static void takeSteps(
      Client client,
      String[] order,
      BiConsumer<Table, Mutation> write,
      BiConsumer<Table, Key> get) {
    Table table = client.table("t");
    for (String step : order[2].split(",")) {
      String argument = step.substring(step.indexOf(':') + 1);
      Key key = Key.of(argument, order[3]);
      switch (step.split(":")[0]) {
        case "get" -> get.accept(table, key);
        case "add" -> write.accept(table, Mutation.add(key, "n", 1));
        case "absent" -> write.accept(table, Mutation.check(key).ifVersion(0));
        case "put" -> {
          Map<String, Long> columns = new HashMap<>(Map.of("n", 1L));
          Mutation put = Mutation.put(key, columns);
          columns.put("n", 99L);
          write.accept(table, put);
        }
        case "fence" -> {
          long token = Long.parseLong(argument);
          table = token == 0 ? client.table("t") : table.fenced("lock", token);
        }
        case "other" -> table = Client.of("127.0.0.1:1").table("t");
        case "fail" -> throw new NoSuchElementException();
        case "crash" -> throw new AssertionError();
        default -> {}
      }
    }
  }

  private static String sumOf(Optional<Row> row) {
    return row.map(it -> it.integer("n")).orElse(0L).toString();
  }

  private static Object watch(Table table, String tag) {
    Watcher watcher = table.watch(Watch.table());
    while (true) {
      Stream<Row> rows = watcher.next().changes().stream().map(Watcher.Change::row);
      String sums = join(rows.map(row -> row.key().partitionText() + "=" + row.integer("n")));
      System.out.println(tag + " ok " + sums);
    }
  }

  private static String join(Stream<String> words) {
    return words.collect(Collectors.joining(","));
  }
}
