package dev.tallymark.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.run.Ledger;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An honest, model-written record passes; each lie in it is caught by the check that is meant for
 * it.
 */
class CheckerTest {
  private static final Path HOME = Path.of(System.getProperty("tallymark.home"));

  // P1 goes missing at d0, and is dispatched to d1. P2 is delivered. P3 came late. A copy of
  // `missing` starts just after P1's scan, and `gone` is removed.
  private static final String HONEST =
      """
      region|d0|north
      region|d1|north
      tally|t0
      program|1|missing|missing|0
      program|2|reached|reached|0
      program|3|later|missing|11
      program|4|gone|missing|0
      fact|10|true|scan|d0|10|P1 d0 10 r arrive 0 s
      fact|11|true|scan|d1|20|P2 d1 20 r delivered 0 s
      fact|12|true|dispatch|d0|30|P1 d0 d1 30
      fact|13|false|scan|d1|5|P3 d1 5 r arrive 0 s
      answer|14|reached|first|0|t0|P1 d0 d1|true||
      closing|20|d0|90000000
      closing|21|d1|90000000
      answer|30|missing|first|0|t0|P1 d0 10|true|S|scan:86400010:all
      answer|31|missing|first|1|t0|P1 d0 10|true|S|scan:86400010:all
      progress|32|missing|first|1|t0|90000000
      progress|33|reached|first|0|t0|90000000
      progress|34|later|first|0|t0|90000000
      removal|35|gone
      lookup|36|gone|G|t0|410
      ending|40|90000000
      deadline|41|90000000
      audited|d0-a|scan|P1 d0 10 r arrive 0 s
      audited|d0-b|scan|P1 d0 10 r arrive 0 s
      audited|d0-a|dispatch|P1 d0 d1 30
      audited|d0-b|dispatch|P1 d0 d1 30
      audited|d1-a|scan|P2 d1 20 r delivered 0 s
      audited|d1-b|scan|P2 d1 20 r delivered 0 s
      audit|42|d0-a|d0
      audit|43|d0-b|d0
      audit|44|d1-a|d1
      audit|45|d1-b|d1
      answer|50|missing|last at t0|0|t0|P1 d0 10|true|S|scan:86400010:all
      progress|51|missing|last at t0|0|t0|90000000
      answer|52|reached|last at t0|0|t0|P1 d0 d1|true||
      progress|53|reached|last at t0|0|t0|90000000
      progress|54|later|last at t0|0|t0|90000000
      lookup|60|missing|S|t0|200
      mark|60|d0|scan|90000000|1
      mark|60|d1|scan|90000000|1
      """;

  private record Lie(String what, UnaryOperator<String> told, List<Check> caughtBy) {
    Lie(String what, UnaryOperator<String> told, Check... caughtBy) {
      this(what, told, List.of(caughtBy));
    }

    @Override
    public String toString() {
      return what;
    }
  }

  static Stream<Lie> lies() {
    return Stream.of(
        new Lie("a member lost a fact", without("audited|d0-b|dispatch"), Check.LOST_FACT),
        new Lie(
            "a refused fact is held",
            with("audited|d1-a|scan|P3 d1 5 r arrive 0 s"),
            Check.STRAY_FACT),
        new Lie(
            "a fact expired too soon",
            record -> without("audited|d0-b|dispatch").apply(record + "retention|89999971\n"),
            Check.LOST_FACT),
        new Lie(
            "a program was refused though nothing expires",
            with("too_old|39|x|0"),
            Check.REFUSED_PROGRAM),
        new Lie("a member gave no audit", without("audit|45"), Check.UNAUDITED_DEPOT),
        new Lie(
            "an answer from a refused fact",
            with("answer|37|gone|first|0|t0|P3 d1 5|true|G|scan:86400005:all"),
            Check.WRONG_ANSWER),
        new Lie(
            "an answer from before since",
            with("answer|55|later|last at t0|0|t0|P1 d0 10|true||"),
            Check.WRONG_ANSWER),
        new Lie(
            "nobody got an answer",
            record -> without("answer|14").apply(without("answer|52").apply(record)),
            Check.ABSENT_ANSWER,
            Check.FALSE_PROGRESS),
        new Lie(
            "an answer has gone",
            without("answer|50"),
            Check.ABSENT_ANSWER,
            Check.WITHDRAWN_ANSWER,
            Check.FALSE_PROGRESS),
        new Lie(
            "twice on a connection",
            change("answer|30|missing|first|0", "answer|30|missing|first|1"),
            Check.REPEATED_ANSWER),
        new Lie(
            "progress ran ahead",
            with("progress|29|missing|first|0|t0|86400010"),
            Check.FALSE_PROGRESS),
        new Lie(
            "progress ran ahead of a streamed answer",
            with("progress|9|reached|first|0|t0|30"),
            Check.FALSE_PROGRESS),
        new Lie(
            "an answer before one close", change("closing|21|", "closing|38|"), Check.EARLY_ANSWER),
        new Lie(
            "the close before it was 1 ms short",
            change("closing|21|d1|", "closing|21|d1|86400009\nclosing|38|d1|"),
            Check.EARLY_ANSWER),
        new Lie(
            "an answer is not final", change("P1 d0 d1|true", "P1 d0 d1|false"), Check.BAD_LABEL),
        new Lie(
            "an answer lacks its seal",
            change("true|S|scan:86400010:all", "true||"),
            Check.BAD_LABEL),
        new Lie("a seal leaves a depot out", change(":all", ":d0"), Check.WEAK_SEAL),
        new Lie("a seal is 1 ms short", change("scan:86400010", "scan:86400009"), Check.WEAK_SEAL),
        new Lie("a mark is absent", without("mark|60|d1"), Check.THIN_EVIDENCE),
        new Lie(
            "a mark is too early",
            change("mark|60|d1|scan|90000000", "closing|19|d1|99\nmark|60|d1|scan|99"),
            Check.THIN_EVIDENCE),
        new Lie(
            "a count is off", change("d1|scan|90000000|1", "d1|scan|90000000|2"), Check.FALSE_MARK),
        new Lie(
            "a mark that nobody closed",
            change("d1|scan|90000000|1", "d1|scan|90000001|1"),
            Check.FALSE_MARK),
        new Lie("a seal is unknown", with("lookup|39|missing|S|t0|404"), Check.LOST_SEAL),
        new Lie(
            "a seal is gone before its program",
            change("removal|35", "removal|39"),
            Check.LOST_SEAL),
        new Lie("a seal could not be read in the end", without("lookup|60"), Check.LOST_SEAL),
        new Lie("a deadline was missed", with("deadline|25|90000000"), Check.STUCK),
        new Lie("a node never caught up", without("progress|54"), Check.STUCK),
        new Lie("a call failed", with("complaint|70|500"), Check.COMPLAINED));
  }

  @Test
  void theHonestRecordPasses(@TempDir Path directory) throws Exception {
    assertThat(check(HONEST, directory).breaches()).isEmpty();
  }

  @Test
  void anEmptyRecordDoesNot(@TempDir Path directory) throws Exception {
    assertThat(Checker.check(directory, HOME).promisesKept()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("lies")
  void eachLieIsCaught(Lie lie, @TempDir Path directory) throws Exception {
    Verdict verdict = check(lie.told.apply(HONEST), directory);

    assertThat(verdict.breaches().stream().map(Verdict.Breach::check))
        .as(verdict.text())
        .containsExactlyElementsOf(lie.caughtBy);
  }

  @Test
  void everyCheckIsSeenToFail() {
    assertThat(lies().flatMap(lie -> lie.caughtBy.stream())).contains(Check.values());
  }

  private static UnaryOperator<String> with(String line) {
    return record -> record + line + "\n";
  }

  private static UnaryOperator<String> without(String start) {
    return record ->
        record.lines().filter(line -> !line.startsWith(start)).collect(Collectors.joining("\n"));
  }

  private static UnaryOperator<String> change(String from, String to) {
    return record -> record.replace(from, to);
  }

  private static Verdict check(String record, Path directory) throws Exception {
    try (var ledger = new Ledger(directory)) {
      record
          .lines()
          .map(line -> line.split("\\|", 2))
          .forEach(parts -> ledger.add(parts[0], parts[1].replace('|', '\t') + "\n"));
    }
    return Checker.check(directory, HOME);
  }
}
