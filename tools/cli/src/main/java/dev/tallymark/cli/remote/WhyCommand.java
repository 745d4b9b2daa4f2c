package dev.tallymark.cli.remote;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark why}. */
@Command(
    name = "why",
    description = "Shows the rules and facts behind an answer, or why a row is not one.",
    footer = "%nExample: tallymark why missing parcel=P1")
public final class WhyCommand extends RemoteCommand {
  @Parameters(index = "0", paramLabel = "PROGRAM", description = "Its name.")
  private String name;

  @Parameters(
      index = "1..*",
      paramLabel = "COLUMN=VALUE",
      description = "The row. Columns may be left out.")
  private List<String> given = new ArrayList<>();

  @Option(names = "--relation", paramLabel = "NAME", description = "The output, if it has several.")
  private @Nullable String relation;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    TallyClient tally = fleet.subscriber();
    var first = new AnswerQuery(Optional.empty(), List.of(), 1, Optional.empty());
    JsonNode outputs =
        AnswerPrinter.chosen(tally.page(segment(name), first).json().path("outputs"), relation);
    if (outputs.size() != 1) {
      throw Failure.usage(
          "Choose an output with --relation: " + String.join(", ", outputs.propertyNames()));
    }
    String output = outputs.propertyNames().iterator().next();
    JsonNode reply = tally.why(segment(name), output, row(outputs.path(output)));
    return show(reply, () -> print(reply));
  }

  private Map<String, Object> row(JsonNode columns) {
    var types = new LinkedHashMap<String, String>();
    columns.forEach(it -> types.put(it.path("name").asString(), it.path("type").asString()));
    var row = new LinkedHashMap<String, Object>();
    for (String pair : given) {
      String[] parts = pair.split("=", 2);
      if (parts.length != 2 || !(types.get(parts[0]) instanceof String type)) {
        throw Failure.usage(
            "Write COLUMN=VALUE. The columns are " + String.join(", ", types.keySet()) + ".");
      }
      try {
        row.put(
            parts[0],
            switch (type) {
              case "symbol" -> parts[1];
              case "time" -> Times.asSent(parts[1]);
              case "float" -> new BigDecimal(parts[1]);
              default -> new BigInteger(parts[1]);
            });
      } catch (NumberFormatException _) {
        throw Failure.usage("`" + parts[0] + "` is a " + type + ".");
      }
    }
    return row;
  }

  private void print(JsonNode reply) {
    say(
        switch (reply.path("verdict").asString()) {
          case "derived" -> "Derived.";
          case "refuted" -> "Refuted: no candidate for this row can become an answer.";
          case "waiting" -> "Waiting for " + WaitingCommand.some(texts(reply.path("awaits"))) + ".";
          default -> "No candidate: no facts so far satisfy the positive part of a rule for it.";
        });
    reply.path("tree").forEach(root -> print(root, ""));
    if (reply.has("more")) {
      say("... and others. Give more columns to see them.");
    }
    if (reply.has("too_late")) {
      say("These facts came too late to count:");
      reply.path("too_late").forEach(fact -> print(fact, "    "));
    }
    if (reply.has("written_off")) {
      note(AnswerPrinter.withoutSites(AnswerPrinter.writtenOff(reply)));
    }
    if (reply.has("unreached")) {
      note(
          "The facts of "
              + WaitingCommand.some(texts(reply.path("unreached")))
              + " could not be read.");
    }
    reply
        .path("start")
        .longValueOpt()
        .ifPresent(
            time ->
                note(
                    "Facts have expired, so this is about the time after "
                        + Times.show(time)
                        + "."));
    reply
        .path("since")
        .longValueOpt()
        .ifPresent(time -> note("This is about the facts since " + Times.show(time) + "."));
  }

  private void print(JsonNode node, String indent) {
    String row = AnswerPrinter.text(node.path("row"), texts(node.path("times")));
    String tuple = node.path("relation").asString("") + "  " + row;
    String text = node.path("text").asString("").replaceAll("\\s+", " ");
    String where = row.isEmpty() ? "" : "  with " + row;
    String kind = node.path("kind").asString();
    say(
        indent
            + switch (kind) {
              case "absent" -> "holds: " + text + where;
              case "refutation" -> "fails: " + text + where;
              case "aggregate" ->
                  text + (node.has("value") ? " is " + node.path("value").asString() : "") + where;
              case "rule" -> tuple;
              default -> kind + ": " + tuple;
            });
    String inner = indent + "    ";
    if (node.has("relation") && !text.isEmpty()) {
      say(inner + "by " + text);
    }
    node.path("because").forEach(child -> print(child, inner));
    for (JsonNode need : node.path("needs")) {
      long through = need.path("through").asLong();
      say(
          "%sawaits %s from %s through %s"
              .formatted(
                  inner,
                  need.path("stream").asString(),
                  WaitingCommand.some(texts(need.path("depots"))),
                  Times.show(through)));
    }
    if (node.has("more") || node.has("incomplete")) {
      say(inner + (node.has("more") ? "... and more" : "(the rest could not be found)"));
    }
  }

  private static List<String> texts(JsonNode list) {
    return list.valueStream().map(JsonNode::asString).toList();
  }
}
