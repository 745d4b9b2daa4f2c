package dev.tallymark.server.http;

import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.SiteStreams;
import java.util.List;
import java.util.OptionalLong;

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

  /** How many lines went under the call's key before, if it says so. */
  static OptionalLong firstLine(Exchange exchange) {
    String offset = exchange.request().getHeader("Idempotency-Offset");
    if (offset != null && !offset.matches("\\d{1,15}")) {
      throw new Problem(400, "`Idempotency-Offset` must be a number of lines. Nothing was stored.");
    }
    return offset == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(offset));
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
