package dev.tallymark.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.remote.Finding.Verdict;
import dev.tallymark.client.TallyClient.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class FindingTest {
  @Test
  void aMarkHoldsOnlyWithItsCloseAndItsCount() {
    assertThat(verdict(5, "100, 'held': 5, 'expired': 0")).isEqualTo(Verdict.OK);
    assertThat(verdict(5, "100, 'held': 6, 'expired': 0")).isEqualTo(Verdict.MISMATCH);
    assertThat(verdict(5, "99, 'held': 5, 'expired': 0")).isEqualTo(Verdict.MISMATCH);
    assertThat(verdict(0, "null, 'held': 0, 'expired': 0")).isEqualTo(Verdict.MISMATCH);
  }

  @Test
  void expiryPastAMarkLeavesOnlyBounds() {
    String upToIt = "900, 'held': 2, 'expired': 3, 'expired_through': 100";
    assertThat(LongStream.of(4, 5, 6).mapToObj(count -> verdict(count, upToIt)))
        .containsExactly(Verdict.MISMATCH, Verdict.OK, Verdict.MISMATCH);
    String pastIt = "900, 'held': 2, 'expired': 3, 'expired_through': 101";
    assertThat(LongStream.of(1, 2, 5, 6).mapToObj(count -> verdict(count, pastIt)))
        .containsExactly(Verdict.MISMATCH, Verdict.EXPIRED, Verdict.EXPIRED, Verdict.MISMATCH);
  }

  @Test
  void aSealMustCoverTheNeedAtEveryDepotThatHadJoined() {
    var roster = new TreeMap<>(Map.of("a", Time.NEVER, "b", Time.NEVER, "c", 99L, "d", 100L));
    List<Mark> marks =
        List.of(
            new Mark("a", "scan", 100, 0),
            new Mark("b", "scan", 99, 0),
            new Mark("c", "packed", 100, 0));
    Function<String, Stream<String>> lacking =
        depots ->
            Finding.gaps(
                    json("[{'stream': 'scan', 'through': 100, 'depots': " + depots + "}]"),
                    marks,
                    roster)
                .stream()
                .map(gap -> gap.mark().depot());
    assertThat(lacking.apply("'all'")).containsExactly("b", "c");
    assertThat(lacking.apply("['a']")).isEmpty();
    assertThat(lacking.apply("['a', 'unknown']")).containsExactly("b", "c");
  }

  private static Verdict verdict(long count, String reply) {
    return Finding.of(
            new Mark("a", "scan", 100, count), json("{'depot': 'a', 'closed': " + reply + "}"))
        .verdict();
  }

  private static JsonNode json(String text) {
    return Json.MAPPER.readTree(text.replace('\'', '"'));
  }
}
