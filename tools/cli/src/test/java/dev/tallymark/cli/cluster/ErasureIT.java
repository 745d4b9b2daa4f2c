package dev.tallymark.cli.cluster;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Deleted customers leave the real files of every node, whatever reads them. Each reader has a
 * reference and secrets of its own. The same search must find them all before the purge, and those
 * of the customers who stay after it.
 */
@SuppressWarnings("NullAway.Init")
class ErasureIT {
  private static final long START = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;
  private static final long DELETED_AT = START + 2 * HOUR;
  private static final long END = START + 12 * HOUR;
  private static final List<String> NODES = List.of("office-a", "office-b", "office-c", "t0", "t1");

  private static final String BOUNDS = "b <= t + 2h, t <= b + 2h";

  private static final String HEAD =
      """
      .decl missing(p: symbol, t: time)
      missing(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
      .decl o(p: symbol, z: number)
      .output o
      o(p, z + strlen(n)) :-\s""";

  /** By the name of the program and of its reference. */
  private static final Map<String, String> READERS =
      new TreeMap<>(
          Map.of(
              "bounded",
              "booked{parcel: p, customer: c, at: t}, bounded{customer: c, zone: z, name: n} @ t.",
              "by_key",
              "missing(p, t), booked{parcel: p, customer: c, at: b}, by_key{customer: c, zone: z, name: n} @ t.",
              "by_value",
              "missing(p, t), scan{parcel: p, status: s, at: b}, by_value{tier: s, zone: z, name: n} @ t.",
              "tested",
              "missing(p, t), booked{parcel: p, at: b}, tested{mail: m, zone: z, name: n} @ t, contains(\"@\", m)."));

  private record Account(String key, long zone, String name, boolean leaves) {}

  /** The value is a scan's status, or a booking's customer. */
  private record Fact(String parcel, long at, String value) {}

  private final Random random = new Random(50);
  private final Map<String, List<Account>> accounts = new HashMap<>();
  private final List<Fact> scans = new ArrayList<>();
  private final List<Fact> bookings = new ArrayList<>();

  @TempDir private Path temp;
  private Cluster cluster;

  @Test
  void noReaderKeepsADeletedCustomerAndEachGivesItsRows() throws Exception {
    Path schema = Files.writeString(temp.resolve("schema.dl"), schema());
    String options =
        "--depots 1 --tallies 2 --shards 3 --office --spares --clock manual --retain 4h --retain-answers 30d --schema";
    try (Cluster up =
        Cluster.up(
            temp, Stream.concat(Stream.of(options.split(" ")), Stream.of(schema)).toArray())) {
      cluster = up;
      for (Map.Entry<String, String> reader : READERS.entrySet()) {
        load(reader.getKey());
        String path =
            "/v1/programs/%s?local_work=shards&since=%d".formatted(reader.getKey(), START);
        String rules = HEAD + reader.getValue();
        if (rules.contains("at: b")) {
          assertThat(cluster.node("t0").insist("PUT", path, rules).is(422).text())
              .contains("late-read", BOUNDS);
        }
        cluster.node("t0").insist("PUT", path, bounded(rules)).is(201);
      }
      for (String parcel : List.of("a", "b", "old a", "old b")) {
        send("scan", "status", scans, new Fact(parcel, START + HOUR, "gold"));
      }
      book("a", START + 1, "ann");
      book("b", START + 1, "bob");
      cluster.closeAll(START + 3 * HOUR);
      for (String node : NODES) {
        await(node, secrets(true), secrets(true));
      }

      cluster.closeAll(START + 8 * HOUR);
      Shell.eventually("the purge's report", this::isPurgeReported);
      for (String node : NODES) {
        assertThat(FileSearch.found(cluster.node(node).data(), secrets(true))).as(node).isEmpty();
        await(node, secrets(false), secrets(false));
      }

      book("old a", START + 9 * HOUR, "ann");
      book("old b", START + 9 * HOUR, "bob");
      send("scan", "status", scans, new Fact("b", START + 9 * HOUR, "gold"));
      cluster.closeAll(END);
      for (String reader : READERS.keySet()) {
        try (Subscriber rows = cluster.node("t1").subscribe(reader)) {
          List<String> parcels = rows.through(END).column("p");
          var given = new ArrayList<String>();
          rows.column("z").forEach(z -> given.add(parcels.get(given.size()) + " " + z));
          assertThat(given).as(reader).containsExactlyInAnyOrderElementsOf(model(reader));
        }
      }
      expectNoJoinThatKeepsWhatAnotherProgramLooksUp();
      expectNoRetentionBesideALateReader();
    }
  }

  private boolean isPurgeReported() throws Exception {
    var reply = cluster.node("t0").as(cluster.adminToken()).insist("GET", "/v1/retention", "");
    return reply.is(200).json().path("purged_through").asLong(0) >= DELETED_AT;
  }

  private void expectNoJoinThatKeepsWhatAnotherProgramLooksUp() throws Exception {
    Node node = cluster.node("t0");
    String head = ".decl o(s: symbol) .output o o(s) :- ";
    String since = "?local_work=shards&since=" + END;
    String lookup = "scan{status: s, at: t}, bounded{customer: s} @ t.";
    node.insist("PUT", "/v1/programs/lookup" + since, head + lookup).is(201);
    String join = "scan{parcel: p, status: s}, booked{parcel: p}.";
    assertThat(node.insist("PUT", "/v1/programs/join" + since, head + join).is(422).text())
        .contains("keeps-erased");
  }

  private void expectNoRetentionBesideALateReader() throws Exception {
    var admin = cluster.node("t0").as(cluster.adminToken());
    String late = HEAD + READERS.get("by_key");
    admin.insist("PUT", "/v1/retention", "{\"facts_ms\": null, \"answers_ms\": null}").is(200);
    admin.insist("PUT", "/v1/programs/late?since=" + END, late).is(201);
    admin
        .insist("PUT", "/v1/programs/late?replace=true&start=" + (END + 900 * HOUR), bounded(late))
        .is(200);
    admin
        .insist("PUT", "/v1/retention", "{\"facts_ms\": 3600000, \"answers_ms\": null}")
        .is(409)
        .includes("{\"programs\": [\"late\"]}");
  }

  private static String bounded(String rules) {
    return rules.replace("at: b},", "at: b}, " + BOUNDS + ",");
  }

  private static String schema() {
    return """
        .stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol)
        .stream booked(parcel: symbol, depot: symbol owner, at: time clock, customer: symbol)
        """
        + READERS.keySet().stream()
            .map(
                ".reference %s(customer: symbol key, at: time clock, tier: symbol, zone: number, name: symbol, mail: symbol blinded)\n"
                    ::formatted)
            .collect(joining());
  }

  private void load(String reference) throws Exception {
    var all = new ArrayList<Account>();
    for (int zone = 0; zone < 12; zone++) {
      // A booking is a fact, and keeps the key that it names.
      String key = zone == 0 ? "ann" : zone == 1 ? "bob" : secret();
      all.add(new Account(key, zone, secret(), zone % 2 == 1));
    }
    accounts.put(reference, all);
    var lines = new StringBuilder();
    for (Account one : all) {
      lines.append(
          "{\"customer\":\"%s\",\"at\":%d,\"tier\":\"gold\",\"zone\":%d,\"name\":\"%s\",\"mail\":\"a@b\"}\n"
              .formatted(one.key, START, one.zone, one.name));
      if (one.leaves) {
        lines.append(
            "{\"customer\":\"%s\",\"at\":%d,\"_deleted\":true}\n".formatted(one.key, DELETED_AT));
      }
    }
    cluster.node("office-a").insist("POST", "/v1/facts/" + reference, lines.toString()).is(200);
  }

  private String secret() {
    return random.ints(32, 'a', 'z' + 1).mapToObj(Character::toString).collect(joining());
  }

  private Set<String> secrets(boolean ofLeavers) {
    return accounts.values().stream()
        .flatMap(List::stream)
        .filter(one -> one.leaves == ofLeavers)
        .flatMap(one -> one.zone < 2 ? Stream.of(one.name) : Stream.of(one.key, one.name))
        .collect(toSet());
  }

  private void await(String node, Set<String> sought, Set<String> expected) throws Exception {
    Path data = cluster.node(node).data();
    try {
      Shell.eventually(node, () -> FileSearch.found(data, sought).equals(expected));
    } catch (AssertionError _) {
      assertThat(FileSearch.found(data, sought))
          .as(node)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private void book(String parcel, long at, String customer) throws Exception {
    send("booked", "customer", bookings, new Fact(parcel, at, customer));
  }

  private void send(String stream, String column, List<Fact> sent, Fact fact) throws Exception {
    String line =
        "{\"parcel\":\"%s\",\"depot\":\"d000\",\"at\":%d,\"%s\":\"%s\"}"
            .formatted(fact.parcel, fact.at, column, fact.value);
    cluster.node("d000-a").insist("POST", "/v1/facts/" + stream, line).is(200);
    sent.add(fact);
  }

  /** Every scan is missing. A fact meets those within two hours of it. */
  private Set<String> model(String reader) {
    var rows = new ArrayList<String>();
    for (Fact fact : reader.equals("by_value") ? scans : bookings) {
      for (Fact time : reader.equals("bounded") ? List.of(fact) : scans) {
        for (Account one : accounts.getOrDefault(reader, List.of())) {
          boolean isSeen =
              (!one.leaves || time.at <= DELETED_AT) && Math.abs(fact.at - time.at) <= 2 * HOUR;
          boolean isJoined =
              reader.equals("by_value") || reader.equals("tested") || one.key.equals(fact.value);
          if (time.parcel.equals(fact.parcel) && isSeen && isJoined) {
            rows.add(fact.parcel + " " + (one.zone + one.name.length()));
          }
        }
      }
    }
    return Set.copyOf(rows);
  }
}
