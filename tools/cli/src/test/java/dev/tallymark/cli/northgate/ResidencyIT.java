package dev.tallymark.cli.northgate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.bench.run.FaultProxy;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Node;
import dev.tallymark.client.Refused;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Private values stay at their depot. */
class ResidencyIT {
  private static final List<String> ALLOWED =
      List.of(
          """
      .decl signed(parcel: symbol, at: time)
      .output signed
      signed(p, t) :- scan{parcel: p, at: t, status: "delivered", signer: s}, s != "nobody".
      """,
          """
      .decl same_hand(parcel: symbol, other: symbol)
      .output same_hand
      same_hand(p, q) :- scan{parcel: p, depot: d, at: t, signer: s}, scan{parcel: q, depot: d, at: u, signer: s}, t < u, u <= t + 1m.
      """,
          """
      .decl new_hand(parcel: symbol, at: time)
      .output new_hand
      new_hand(p, t) :- scan{parcel: p, depot: d, at: t, status: "pickup", signer: s},
                        !{ scan{depot: d, at: u, signer: s}, t - 1h <= u, u < t }.
      """,
          """
      .decl hand(depot: symbol, hour: time, signer: symbol)
      hand(d, w, s) :- scan{depot: d, at: t, signer: s}, w = bucket(t, 1h).
      .decl hands(depot: symbol, hour: time, signers: number)
      .output hands
      hands(d, w, n) :- hand(d, w, _), n = count : { hand(d, w, _) }.
      """);

  private static final String LEAK =
      """
      .decl signed_by(parcel: symbol, signer: symbol)
      .output signed_by
      signed_by(p, s) :- scan{parcel: p, status: "delivered", signer: s}.
      """;

  @Test
  void noPrivateValueIsInTheTapOnATallyNodesDiskOrInALog(@TempDir Path temp) throws Exception {
    var fleet = new Northgate(temp, 7, 6);
    try (fleet) {
      fleet.clients.proxy().set(FaultProxy.noFaults().put("tap", temp.resolve("tap").toString()));
      assertThatThrownBy(() -> fleet.add("leak", LEAK))
          .isInstanceOf(Refused.class)
          .hasMessageStartingWith("422");
      fleet.addAllPrograms();
      for (String source : ALLOWED) {
        fleet.add("allowed-" + ALLOWED.indexOf(source), source);
      }
      fleet.play(0, 60, 12);
      provokeErrors(fleet.cluster.node("d000-a"));
      fleet.finishAndCompare(60);
    }

    assertThat(Files.readString(temp.resolve("tap")))
        .as("parcels are seen to leave")
        .contains(fleet.inbox("missing").answers().getFirst().values().getFirst());
    assertThat(placesWithPrivateValues(fleet.cluster, temp)).isEmpty();
    assertThat(Leaks.inStore(fleet.cluster.node("d000-a").data()))
        .as("at their own depot")
        .isTrue();
  }

  /** The control: take {@code private} out of the schema, and the same search finds the values. */
  @Test
  void withoutTheCheckTheyAreFound(@TempDir Path temp) throws Exception {
    Path schema =
        Files.writeString(
            temp.resolve("schema.dl"),
            Files.readString(Cluster.SCHEMA).replace("symbol private", "symbol"));
    var fleet = new Northgate(temp, 7, 2, schema);
    try (fleet) {
      fleet.clients.proxy().set(FaultProxy.noFaults().put("tap", temp.resolve("tap").toString()));
      fleet.add("leak", LEAK);
      fleet.finishAndCompare(24);
    }
    // No program can make a node log a value, so that leak is planted.
    Files.writeString(
        log(fleet.cluster.node("d001-b")), "could not store " + Fact.SIGNER_PREFIX + "1");

    assertThat(placesWithPrivateValues(fleet.cluster, temp))
        .contains("the tap", "t0's files", "t0's store", "the logs");
  }

  private static void provokeErrors(Node depot) throws Exception {
    String secret = Fact.SIGNER_PREFIX + "1";
    String late = Cluster.scan("P", "d000", 1).replace("Signer of P", secret);
    depot.insist("POST", "/v1/facts/scan", late).is(409);
    depot.insist("POST", "/v1/facts/scan?late=keep", late).is(200);
    depot.insist("POST", "/v1/facts/scan", late.replace("d000", "d001")).is(403);
    depot.insist("POST", "/v1/facts/scan", late.replace('"' + secret, secret)).is(400);
  }

  private static List<String> placesWithPrivateValues(Cluster cluster, Path temp) throws Exception {
    var found = new LinkedHashMap<String, Boolean>();
    found.put("the tap", Leaks.inFiles(temp.resolve("tap")));
    found.put("the logs", Leaks.inFiles(requireNonNull(log(cluster.node("t0")).getParent())));
    for (Node node : cluster.nodes()) {
      if (node.entry().get("role").stringValue().equals("tally")) {
        found.put(node.name() + "'s files", Leaks.inFiles(node.data()));
        found.put(node.name() + "'s store", Leaks.inStore(node.data()));
      }
    }
    return found.keySet().stream().filter(found::get).toList();
  }

  private static Path log(Node node) {
    return Path.of(node.entry().get("log").stringValue());
  }
}
