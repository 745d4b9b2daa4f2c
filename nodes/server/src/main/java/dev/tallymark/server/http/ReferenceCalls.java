package dev.tallymark.server.http;

import dev.tallymark.depot.log.UnstampedLines;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.SiteStreams;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** What is particular to the calls that send or read a reference. */
final class ReferenceCalls {
  private ReferenceCalls() {}

  /** The office takes only references, and no other site takes those. */
  static void requireHeld(Schema schema, String site, int stream) {
    String name = schema.streams().get(stream).name();
    if (schema.isReference(stream) && SchemaJson.isLate(stream)) {
      throw new Problem(
          404, "There is no stream `" + name + "`, since a reference has no late rows.");
    }
    if (!new SiteStreams(schema, site).include(stream)) {
      throw new Problem(
          403,
          schema.isReference(stream)
              ? "`%s` is a reference, which only the office holds, and this is %s. Nothing was done."
                  .formatted(name, site)
              : "`%s` is a stream, and the office holds only references. Nothing was done."
                  .formatted(name));
    }
  }

  /** A call with no id of its own gets one, since a member may forward it more than once. */
  static List<byte[]> marked(Exchange exchange, Schema schema, int stream, List<byte[]> rows) {
    if (!schema.isReference(stream)) {
      return rows;
    }
    String id =
        Optional.ofNullable(exchange.request().getHeader("Idempotency-Key"))
            .orElseGet(() -> UUID.randomUUID().toString());
    String offset =
        Optional.ofNullable(exchange.request().getHeader("Idempotency-Offset")).orElse("0");
    if (!offset.matches("\\d{1,15}")) {
      throw new Problem(400, "`Idempotency-Offset` must be a number of lines. Nothing was stored.");
    }
    return new UnstampedLines(id, Long.parseLong(offset), exchange.query("offsets").isPresent())
        .marked(schema, stream, rows);
  }

  static boolean asksForCurrentRows(Exchange exchange, Schema schema, String site, int stream) {
    String current = exchange.query("current").orElse("false");
    if (!List.of("true", "false").contains(current)) {
      throw new Problem(400, "`current` can only be `true` or `false`.");
    }
    if (current.equals("true") && !schema.isReference(stream)) {
      throw new Problem(400, "Only a reference has current rows.");
    }
    if (current.equals("true")) {
      requireHeld(schema, site, stream);
    }
    return current.equals("true");
  }

  static Problem conflict(List<Integer> lines) {
    return new Problem(
            409,
            "The lines in `conflicts` have the key and the time of another row, and differ from it. Nothing was stored. Give them a later time, or none.")
        .with("conflicts", lines);
  }

  static Problem late(List<Integer> lines) {
    return new Problem(
            409,
            "The rows on the lines in `late` are at or before the reference's close. Nothing was stored. Give them a later time, or none.")
        .with("late", lines);
  }
}
