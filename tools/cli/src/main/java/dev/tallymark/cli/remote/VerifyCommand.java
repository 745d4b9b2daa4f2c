package dev.tallymark.cli.remote;

import dev.tallymark.cli.remote.Finding.Verdict;
import dev.tallymark.client.Calls;
import dev.tallymark.client.Refused;
import dev.tallymark.client.TallyClient.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark verify}. */
@Command(
    name = "verify",
    description = "Checks a seal against the depots' own logs. No fact moves.",
    footer = {
      "%nEach depot counts its facts again, and shows that it made the close. Given a whole answer, it also checks that the seal has every close that the answer needs.",
      "Example: tallymark tail missing --json --limit 1 | tallymark verify -"
    })
public final class VerifyCommand extends RemoteCommand {
  private static final int ROWS = 20;
  private static final int BEGINNINGS = 3;

  @Parameters(
      paramLabel = "SEAL",
      parameterConsumer = SealCommand.Id.class,
      description =
          "A seal's id; or a file, or - for standard input, with one answer of `tail --json` or the output of `seal --json`.")
  private String subject;

  @Option(names = "--all", description = "Lists every mark, even if there are over " + ROWS + ".")
  private boolean all;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    if (fleet.depots().isEmpty()) {
      throw Failure.usage(
          "verify calls the depots, so it takes a --cluster that lists them. That file need have no tokens.");
    }
    JsonNode given = given();
    JsonNode needs = given.at("/seal/needs");
    if (given.at("/seal/id").isNull() && needs.isEmpty()) {
      return show(
          Json.object().put("verdict", "ok").set("marks", Json.MAPPER.createArrayNode()),
          () -> say("This answer waited for no close, so it has no seal."));
    }
    JsonNode evidence =
        given.has("marks")
            ? given
            : fleet.asAnalyst().get("/v1/seals/" + segment(given.at("/seal/id").asString()));
    List<Mark> marks = marks(evidence);
    var findings =
        new ArrayList<>(
            needs.isEmpty() ? List.<Finding>of() : Finding.gaps(needs, marks, roster(fleet)));
    for (JsonNode label : evidence.path("written_off")) {
      String lost = label.asString();
      findings.removeIf(gap -> gap.mark().depot().equals(lost));
      findings.add(
          isWrittenOff(fleet, lost)
              ? new Finding(
                  new Mark(lost, "", Time.NEVER, 0),
                  Verdict.WRITTEN_OFF,
                  "the answer was decided without the facts that were lost there")
              : new Finding(
                  new Mark(lost, "", Time.NEVER, 0),
                  Verdict.MISMATCH,
                  "the seal says that it was written off, and the fleet does not"));
    }
    // A depot's node makes one count at a time.
    var byDepot =
        marks.stream()
            .collect(Collectors.groupingBy(Mark::depot, TreeMap::new, Collectors.toList()));
    Together.each(byDepot.values(), own -> check(fleet, own)).forEach(findings::addAll);
    findings.sort(Comparator.comparing(Finding::verdict).reversed());
    Verdict worst = findings.isEmpty() ? Verdict.OK : findings.getFirst().verdict();
    show(asJson(worst, findings), () -> print(worst, findings, byDepot.size()));
    return worst.exit;
  }

  private JsonNode given() {
    if (!subject.equals("-") && !subject.contains(".") && !Files.isRegularFile(Path.of(subject))) {
      return Json.object().set("seal", Json.object().put("id", subject));
    }
    try {
      JsonNode given = Json.MAPPER.readTree(Whereabouts.read(subject));
      if (!given.path("marks").isEmpty()
          || (given.has("marks") && given.has("written_off"))
          || given.path("seal").has("id")) {
        return given;
      }
    } catch (JacksonException _) {
      // As below.
    }
    throw Failure.usage(
        "That is neither one answer of `tail --json` nor the output of `seal --json`.");
  }

  private static List<Mark> marks(JsonNode seal) {
    try {
      return seal.required("marks")
          .valueStream()
          .map(
              mark ->
                  new Mark(
                      mark.required("depot").asString(),
                      mark.required("stream").asString(),
                      mark.required("through").longValue(),
                      mark.required("count").longValue()))
          .toList();
    } catch (JacksonException _) {
      throw Failure.usage("Each mark has a depot, a stream, and numbers for through and count.");
    }
  }

  private static SortedMap<String, Long> roster(Fleet fleet)
      throws IOException, InterruptedException {
    var roster = new TreeMap<String, Long>();
    for (JsonNode depot : fleet.asAnalyst().get("/v1/depots").path("depots")) {
      roster.put(
          depot.path("depot").asString(),
          depot.path("admitted").asBoolean()
              ? depot.path("joined_at").asLong(Time.NEVER)
              : Time.FOR_EVER);
    }
    return roster;
  }

  private static boolean isWrittenOff(Fleet fleet, String name)
      throws IOException, InterruptedException {
    return fleet
        .asAnalyst()
        .get("/v1/depots")
        .path("depots")
        .valueStream()
        .anyMatch(depot -> depot.path("depot").asString().equals(name) && depot.has("write_off"));
  }

  private static List<Finding> check(Fleet fleet, List<Mark> marks)
      throws Refused, InterruptedException {
    var findings = new ArrayList<Finding>();
    for (Mark mark : marks) {
      try {
        findings.add(
            fleet.depots().contains(mark.depot())
                ? Finding.of(mark, count(fleet.asAnalystAt(mark.depot()), mark))
                : new Finding(mark, Verdict.UNREACHABLE, "cluster.json does not list it"));
      } catch (Refused e) {
        throw e;
      } catch (IOException e) {
        findings.add(
            new Finding(
                mark,
                Verdict.UNREACHABLE,
                Failure.why(Objects.requireNonNullElse(e.getCause(), e))));
      }
    }
    return findings;
  }

  private static JsonNode count(Calls depot, Mark mark) throws IOException, InterruptedException {
    String path = "/v1/counts/" + segment(mark.stream()) + "?through=" + mark.through() + "ms";
    for (int begun = 1; ; begun++) {
      JsonNode count = depot.get(path);
      try {
        while (count.has("next")) {
          count = depot.get(path + "&from=" + count.get("next").asString());
        }
        return count;
      } catch (IOException e) {
        // The place that it had come to may have expired.
        if (begun == BEGINNINGS) {
          throw e;
        }
      }
    }
  }

  private void print(Verdict worst, List<Finding> findings, int depots) {
    List<Finding> shown =
        findings.stream()
            .filter(one -> all || findings.size() <= ROWS || one.verdict() != Verdict.OK)
            .toList();
    var table = new Table("DEPOT", "STREAM", "CLOSED THROUGH", "FACTS", "RESULT");
    for (Finding one : shown) {
      table.row(
          one.mark().depot(),
          one.mark().stream(),
          one.mark().stream().isEmpty() ? "" : Times.show(one.mark().through()),
          one.mark().count(),
          word(one.verdict()) + (one.detail().isEmpty() ? "" : ": " + one.detail()));
    }
    if (!shown.isEmpty()) {
      table.print(out());
    }
    String marks =
        findings.stream().filter(one -> one.verdict() == worst).count()
            + " of "
            + Table.count(findings.size(), "mark");
    say(
        switch (worst) {
          case OK ->
              "The seal holds: "
                  + Table.count(
                      findings.stream().mapToLong(one -> one.mark().count()).sum(), "fact")
                  + " at "
                  + Table.count(depots, "depot")
                  + ".";
          case EXPIRED ->
              "Nothing contradicts the seal, but the facts of " + marks + " have expired.";
          case WRITTEN_OFF ->
              "Nothing contradicts the seal, but it rests on the write-off of "
                  + findings.stream()
                      .filter(one -> one.verdict() == worst)
                      .map(one -> one.mark().depot())
                      .collect(Collectors.joining(", "))
                  + ".";
          case UNREACHABLE -> "Not verified: " + marks + " could not be checked.";
          case MISMATCH -> "The seal does NOT hold, in " + marks + ".";
        });
  }

  private static JsonNode asJson(Verdict worst, List<Finding> findings) {
    ObjectNode json = Json.object().put("verdict", word(worst));
    ArrayNode marks = json.putArray("marks");
    findings.forEach(
        one ->
            marks.add(
                ((ObjectNode) Json.tree(one.mark()))
                    .put("verdict", word(one.verdict()))
                    .put("detail", one.detail())));
    return json;
  }

  private static String word(Verdict verdict) {
    return verdict.name().toLowerCase(Locale.ROOT);
  }
}
