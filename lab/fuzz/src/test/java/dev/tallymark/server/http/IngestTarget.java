package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Values;
import dev.tallymark.fuzz.Bounded;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The body of {@code POST /v1/facts}. The only refusal allowed is a 400 or 403 that names a line.
 * The first byte of an input picks the stream, and the size of the pieces that the rest comes in.
 */
public final class IngestTarget {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema.dl",
                  """
          .stream plain(depot: symbol owner, at: time clock, who: symbol private, n: number)
          .stream every(depot: symbol owner, at: time clock, due: time, u: unsigned, x: float)
          """))
          .orElseThrow();

  private IngestTarget() {}

  public static List<byte[]> seeds() {
    return Stream.of(
            "0{\"depot\":\"d000\",\"at\":1000,\"who\":\"Jane\",\"n\":-7}\n{\"n\": 0, \"who\": \"é\\ud83d\\ude00\\n\", \"at\": 1, \"depot\": \"d000\"}\r\n\n",
            "0{\"depot\":\"d001\",\"at\":9007199254740992,\"who\":\"\",\"n\":9223372036854775807}",
            "1{\"depot\":\"d000\",\"at\":\"2026-01-31T08:00:00.123+01:00\",\"due\":0,\"u\":18446744073709551615,\"x\":-1.5e300}",
            "1{\"depot\":\"d000\",\"at\":-1,\"due\":\"+999999999-12-31T23:59:59Z\",\"u\":[null,true,{}],\"x\":0}")
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length > 0) {
      Relation stream = SCHEMA.streams().get(2 * (input[0] & 1));
      byte[] body = Arrays.copyOfRange(input, 1, input.length);
      Bounded.run(
          () -> {
            Object whole = outcome(stream, body, Math.max(1, body.length));
            check(
                whole.equals(outcome(stream, body, 1 + ((input[0] & 0xFF) >> 1))),
                "pieces change the outcome");
          });
    }
  }

  private static Object outcome(Relation stream, byte[] body, int piece) {
    var facts = new FactLines(stream, "d000");
    for (int at = 0; at < body.length; at += piece) {
      facts.accept(Arrays.copyOfRange(body, at, Math.min(body.length, at + piece)));
    }
    List<byte[]> rows;
    try {
      rows = facts.finish();
    } catch (Problem problem) {
      check(
          (problem.status() == 400 || problem.status() == 403) && problem.body().has("line"),
          "an unexpected refusal");
      return problem.body();
    }
    String[] lines = new String(body, UTF_8).split("\n", -1);
    var decoded = new ArrayList<List<Object>>();
    for (int i = 0; i < rows.size(); i++) {
      decoded.add(Values.decode(rows.get(i)));
      check(decoded.getLast().size() == stream.columns().size(), "a fact of another shape");
      check(
          decoded.getLast().get(0).equals("d000") && Times.isClock((Long) decoded.getLast().get(1)),
          "a fact that is not the depot's to take");
      String line = lines[facts.linesOf(List.of(i)).getFirst()];
      check(
          Arrays.equals(
              rows.get(i),
              new FactParser(stream, "d000").parse(CharBuffer.wrap(line.toCharArray()), 0)),
          "the two parsers differ");
    }
    return decoded;
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
