package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlainFactParserTest {
  private static final Relation STREAM =
      new Relation(
          "reading",
          FactLinesTest.READING.columns().subList(0, 4),
          new Relation.Stream(),
          FactLinesTest.READING.span());
  private static final List<String> MEMBERS =
      List.of("\"depot\":\"d000\"", "\"at\": 9007199254740992", "\"who\":\"a b\"", "\"n\":-10");
  private static final String NOISE = "{}\":,\\ \t\r-+.e0019nt\u00e9\u007f\u0001";

  @Test
  void whatItTakesTheFullParserTakesAlike() {
    var random = new Random(1);
    var plain =
        new PlainFactParser(STREAM, Schema.EMPTY.layout(STREAM), "d000", TimeRule.MILLISECONDS);
    var full = new FactParser(STREAM, "d000");
    int taken = 0;
    for (int i = 0; i < 100_000; i++) {
      String line = damagedLine(random);
      byte[] bytes = ("[" + line + "]").getBytes(UTF_8);
      if (plain.parse(bytes, 1, bytes.length - 1) == bytes.length - 1) {
        var rows = new FactBatch.Builder();
        plain.addTo(rows, bytes);
        byte[] row = rows.build().getFirst();
        taken++;
        assertThat(full.parse(CharBuffer.wrap(line.toCharArray()), 0)).as(line).isEqualTo(row);
      }
    }
    assertThat(taken).isBetween(10_000, 90_000);
  }

  private static String damagedLine(Random random) {
    var members = new ArrayList<>(MEMBERS);
    if (random.nextBoolean()) { // else the layout repeats, which the parser makes use of
      Collections.shuffle(members, random);
    }
    if (random.nextInt(10) == 0) {
      members.set(0, members.get(1));
    }
    var line = new StringBuilder("{" + String.join(",", members) + "}");
    for (int edits = random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(line.length() + 1);
      String noise = String.valueOf(NOISE.charAt(random.nextInt(NOISE.length())));
      int copies = random.nextInt(10) == 0 ? 15 + random.nextInt(5) : random.nextInt(2);
      line.replace(at, at + random.nextInt(2), noise.repeat(copies));
    }
    return line.toString();
  }
}
