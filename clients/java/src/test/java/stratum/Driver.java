package stratum;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
      default -> {
        client.close();
        yield "";
      }
    };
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
