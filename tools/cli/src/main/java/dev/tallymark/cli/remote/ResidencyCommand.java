package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.client.Refused;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code tallymark residency}. */
@Command(
    name = "residency",
    description =
        "Shows what leaves the depots, in which form, for how long, and what their ledgers count.",
    footer =
        "%nIt takes the admin's token. It exits with 5 if some depot's ledger could not be read.")
public final class ResidencyCommand extends RemoteCommand {
  // Saves the analysis of each program, which is slow for thousands. It is off because the report
  // then does not say which columns leave the depots. Turn it on if only the ledgers' sums are
  // wanted. The gain was not measured, and no journal entry covers this switch.
  @Option(
      names = "--ledgers-only",
      description = "Leaves out each program's analysis, which is slow for thousands.")
  private boolean ledgersOnly;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    if (fleet.depots().isEmpty() || !fleet.urls().isEmpty()) {
      throw Failure.usage("This calls every depot, so it takes a cluster.json, and no --url.");
    }
    Calls tally = fleet.asAdmin();
    var report =
        new ResidencyReport(
            tally.get("/v1/schema"), tally.get("/v1/blinding"), tally.get("/v1/retention"));
    if (!ledgersOnly) {
      List<String> names = namesIn(tally.get("/v1/programs").path("programs"), "name");
      Together.each(names, name -> analysisOf(tally, name))
          .forEach(one -> one.ifPresent(report::addProgram));
    }
    // The catalog's list, so that a depot which cluster.json lacks is not left out in silence.
    List<String> depots = namesIn(tally.get("/v1/depots").path("depots"), "depot");
    List<Optional<JsonNode>> ledgers = Together.each(depots, depot -> ledgerOf(fleet, depot));
    for (int i = 0; i < depots.size(); i++) {
      String depot = depots.get(i);
      ledgers.get(i).ifPresentOrElse(report::addLedger, () -> report.addUnanswered(depot));
    }
    JsonNode document = report.json();
    var _ = show(document, () -> print(document));
    if (document.path("unanswered").isEmpty()) {
      return Exit.DONE;
    }
    note("The counts lack the ledgers of " + words(document.path("unanswered")) + ".");
    return Exit.IN_PART;
  }

  /** Empty if the program has been removed meanwhile. */
  private static Optional<JsonNode> analysisOf(Calls tally, String name)
      throws IOException, InterruptedException {
    try {
      return Optional.of(tally.get(program(name)));
    } catch (Refused e) {
      if (e.status() != 404) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static Optional<JsonNode> ledgerOf(Fleet fleet, String depot)
      throws InterruptedException {
    try {
      return fleet.depots().contains(depot)
          ? Optional.of(fleet.asAdminAt(depot).get("/v1/disclosures"))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private void print(JsonNode report) {
    var streams =
        new Table(
            "STREAM", "NEVER LEAVES", "ONLY AS TOKENS", "MAY LEAVE IN THE CLEAR", "OFFSITE LIMIT");
    for (JsonNode stream : report.path("streams")) {
      streams.row(
          stream.path("name").asString(),
          words(stream.path("private")),
          words(stream.path("blinded")),
          words(stream.path("open")),
          stream.hasNonNull("offsite_ms")
              ? Times.exactly(stream.get("offsite_ms").asLong())
              : "none");
    }
    streams.print(out());
    say(
        "\nEvery tally node keeps the answers, with their disclosed values, for %s."
            .formatted(
                report.hasNonNull("answers_kept_ms")
                    ? Times.exactly(report.get("answers_kept_ms").asLong())
                    : "ever"));
    report.path("programs").forEachEntry(this::printProgram);
    printCounts("PROGRAM", report.path("programs"));
    printCounts("AUTHOR", report.path("authors"));
    say(
        "\nThese are the sums of %s. Two depots count each value, and what programs share counts for each.\n"
            .formatted(Table.count(report.path("depots").size(), "ledger")));
    out().println();
    CapCommand.print(report.path("caps"), out());
  }

  private void printProgram(String name, JsonNode program) {
    if (program.has("leaves")) {
      say("\n" + name);
      for (JsonNode sent : program.path("leaves")) {
        say(
            "  sends %s: in the clear %s; as tokens %s"
                .formatted(
                    sent.path("relation").asString(),
                    words(sent.path("clear")),
                    words(sent.path("tokens"))));
      }
      if (!program.path("learns").asString().isEmpty()) {
        say("  can learn with no disclosure: " + program.path("learns").asString());
      }
      for (JsonNode stay : program.path("offsite")) {
        say(
            "  rows for single facts of %s stay off site: %s"
                .formatted(stay.path("stream").asString(), stay.path("kept").asString()));
      }
      for (JsonNode kept : program.path("kept")) {
        say(
            "  keeps %s (%s) off site %s"
                .formatted(
                    kept.path("relation").asString(),
                    words(kept.path("columns")),
                    kept.path("until").asString()));
      }
    }
  }

  private void printCounts(String heading, JsonNode entries) {
    var table =
        new Table(
            heading, "VALUES DISCLOSED", "TUPLES SENT", "BYTES SENT", "CAN ALSO HAVE LEARNED");
    entries.forEachEntry(
        (name, one) ->
            table.row(
                name,
                one.path("values").asLong(),
                one.path("tuples").asLong(),
                one.path("bytes").asLong(),
                one.at("/blinded_tests/can_learn").asString("-")));
    out().println();
    table.print(out());
  }

  private static List<String> namesIn(JsonNode list, String member) {
    return list.valueStream().map(one -> one.path(member).asString()).toList();
  }

  private static String words(JsonNode list) {
    return list.isEmpty()
        ? "-"
        : list.valueStream().map(JsonNode::asString).collect(Collectors.joining(", "));
  }
}
