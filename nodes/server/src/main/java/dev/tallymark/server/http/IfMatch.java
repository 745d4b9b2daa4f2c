package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Precondition;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A request's {@code If-Match} (RFC 9110).
 *
 * @param tags without their quotes. A weak or malformed one is left out, since it matches nothing.
 */
record IfMatch(List<String> tags) {
  static final String ETAG = "ETag";

  /** The tags go into the catalog's log. */
  private static final int MAX_CHARS = 1 << 10;

  static Optional<IfMatch> of(Exchange exchange) {
    List<String> lines = exchange.request().headers().getAll("If-Match");
    return lines.isEmpty() ? Optional.empty() : Optional.of(parse(String.join(",", lines)));
  }

  private static IfMatch parse(String header) {
    if (header.length() > MAX_CHARS) {
      throw new Problem(400, "`If-Match` may have up to " + MAX_CHARS + " characters.");
    }
    if (header.strip().equals(Precondition.ANY)) {
      return new IfMatch(List.of(Precondition.ANY));
    }
    return new IfMatch(
        Stream.of(header.split(","))
            .map(String::strip)
            .filter(tag -> tag.matches("\"[\\w-]+\""))
            .map(tag -> tag.substring(1, tag.length() - 1))
            .toList());
  }

  boolean matchesAny() {
    return tags.contains(Precondition.ANY);
  }

  static String quoted(String tag) {
    return '"' + tag + '"';
  }

  static Problem failed(String currentTag) {
    String detail =
        "Somebody has changed this since you read it: `If-Match` does not have its `ETag`, which is now %s, with the quotes. This request changed nothing. Read it again, and see whether you still want the change.";
    return new Problem(412, detail.formatted(quoted(currentTag))).header(ETAG, quoted(currentTag));
  }
}
