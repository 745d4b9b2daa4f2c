package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two depots that differ only in a PIN must give a scanner the same replies. */
class ScannerGuessesTest {
  private static final String SCHEMA =
      ".stream scan(parcel: symbol, pin: symbol private, depot: symbol owner, at: time clock) late 10ms";
  private static final Depot.Reply ON_TIME = new Depot.Acked(1, List.of(), List.of());

  private static final class Site {
    final FailingDisk disk = new FailingDisk();
    Log log = open();

    Site() {
      log.rename(1);
    }

    Log open() {
      return new Log(
          disk, new Streams(Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow()));
    }

    void close(long through) {
      log.append(intake().close(through, List.of(Scans.SCAN)).entries());
    }

    Depot.Reply send(String scanner, boolean keepLate, List<byte[]> rows) {
      return send(new Depot.Origin(Optional.of(scanner), Optional.empty()), keepLate, rows);
    }

    Depot.Reply sendUnder(String key, boolean keepLate, List<byte[]> rows) {
      return send(new Depot.Origin(Optional.of("gate"), Optional.of(key)), keepLate, rows);
    }

    /** Leaves the scanner no guess at the parcel's PIN. */
    void useUpGuesses() {
      var _ = send("gate", false, pins(1_000, 1_100));
    }

    /** A member that has had the log from this one, and whose own guesses are used up. */
    Site partner() {
      var other = new Site();
      other.log.append(log.chunk(0, log.length()));
      other.useUpGuesses();
      return other;
    }

    private Depot.Reply send(Depot.Origin origin, boolean keepLate, List<byte[]> rows) {
      var call = new Request.Append(Scans.SCAN, rows, keepLate, origin);
      Intake.Decision decision = intake().append(call, Time.NEVER, Time.FOR_EVER);
      if (!decision.entries().isEmpty()) {
        log.append(decision.entries());
      }
      return decision.reply();
    }

    Intake intake() {
      return new Intake(log, new SplittableRandom(1));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, 1, 99",
    "false, false, 200, 99",
    "false, true, 1, 99",
    "true, true, 7, 99",
    "true, true, 1, 9223372036854775807"
  })
  void theRightGuessLooksLikeAnyOther(boolean wasLate, boolean keepLate, int atOnce, long closed) {
    var replies = new ArrayList<List<Depot.Reply>>();
    for (int pin : List.of(64, 150)) {
      var site = new Site();
      site.close(wasLate ? 6 : 1);
      var _ = site.send("gate", true, List.of(scan("P", pin)));
      site.close(closed);
      replies.add(new ArrayList<>());
      for (int from = 0; from < 200; from += atOnce) {
        replies.getLast().add(site.send("guesser", keepLate, pins(from, from + atOnce)));
        site.log = site.open();
      }
    }

    assertThat(replies.getFirst()).isEqualTo(replies.getLast());
  }

  @Test
  void theLastGuessThatIsAnsweredIsThe64th() {
    var site = new Site();
    var _ = site.send("gate", false, pins(64, 65));
    site.close(6);

    assertThat(site.send("lucky", false, pins(1, 65)))
        .isEqualTo(new Depot.Late(IntStream.range(0, 63).boxed().toList()));
    assertThat(site.send("unlucky", false, pins(0, 65)))
        .isEqualTo(new Depot.Late(IntStream.range(0, 65).boxed().toList()));
  }

  @Test
  void backlogsAndCorrectionsAndOthersGuessesSpoilNoRetry() {
    var site = new Site();
    List<byte[]> first = List.of(scan("P", 500));
    var _ = site.send("gate", false, first);
    site.close(6);
    var _ = site.send("guesser", false, pins(0, 200));
    for (int i = 0; i < 200; i++) {
      var _ = site.send("gate", false, List.of(scan("Q" + i, i), scan("P", i % 9)));
    }

    assertThat(site.send("gate", false, first)).isEqualTo(ON_TIME);
  }

  @Test
  void factsThatDifferOnlyInPrivateAreEachStoredOnce() {
    var site = new Site();
    var _ = site.send("gate", true, pins(0, 100));
    site.close(6);
    assertThat(site.send("gate", false, pins(0, 100)))
        .isEqualTo(new Depot.Acked(100, List.of(), List.of()));

    assertThat(site.send("gate", true, pins(100, 300))).isInstanceOf(Depot.Acked.class);
    assertThat(site.send("gate", true, pins(0, 300))).isInstanceOf(Depot.Acked.class);
    site.close(99);

    assertThat(site.log.marks()).extracting(Mark::count).containsExactly(100L, 200L);
  }

  @Test
  void manyLateFactsThatDifferOnlyInPrivateSpoilNoRetry() {
    var site = new Site();
    var _ = site.send("gate", false, pins(0, 1));
    site.close(99);
    var _ = site.send("gate", true, pins(1, 100));

    assertThat(site.send("gate", false, pins(0, 1)))
        .as("the retry of a fact that is held")
        .isEqualTo(ON_TIME);
  }

  @Test
  void norDoManyRequestsOfThem() {
    var site = new Site();
    var _ = site.send("gate", false, pins(0, 100));
    site.close(99);
    for (int from = 100; from < 2_000; from += 100) {
      var _ = site.send("gate", true, pins(from, from + 100));
    }

    assertThat(site.send("gate", true, pins(0, 100)))
        .isEqualTo(new Depot.Acked(100, List.of(), List.of()));
  }

  @Test
  void aRetryThatWouldBeKeptIsRecognizedAfterSixtyTwoSingleOnes() {
    var site = new Site();
    var _ = site.send("gate", true, pins(0, 1));
    site.close(99);
    for (int pin = 1; pin <= 62; pin++) {
      var _ = site.send("gate", true, pins(pin, pin + 1));
    }

    assertThat(site.send("gate", true, pins(0, 1))).isEqualTo(ON_TIME);
  }

  @Test
  void norDoSixtyFourSingleOnes() {
    var site = new Site();
    var _ = site.send("gate", false, pins(0, 1));
    site.close(99);
    for (int pin = 1; pin <= 64; pin++) {
      var _ = site.send("gate", true, pins(pin, pin + 1));
    }

    assertThat(site.send("gate", false, pins(0, 1)))
        .as("the retry of a fact that is held")
        .isEqualTo(ON_TIME);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryUnderItsKeyIsRecognizedWholeOrInPartsAtEitherMember(boolean keepLate) {
    var site = new Site();
    var _ = site.sendUnder("first", keepLate, pins(0, 100));
    site.close(99);
    site.useUpGuesses();
    site.log = site.open();

    for (Site member : List.of(site, site.partner())) {
      assertThat(member.send("gate", keepLate, pins(0, 1))).isNotEqualTo(ON_TIME);
      assertThat(member.sendUnder("first", keepLate, pins(0, 100)))
          .isEqualTo(new Depot.Acked(100, List.of(), List.of()));
      for (int pin = 0; pin < 100; pin++) {
        assertThat(member.sendUnder("first", keepLate, pins(pin, pin + 1))).isEqualTo(ON_TIME);
      }
    }
  }

  @Test
  void theRetryOfLateFactsThatCountIsNotCalledTooLate() {
    var site = new Site();
    site.close(6);
    Depot.Reply first = site.sendUnder("first", true, pins(0, 100));
    site.close(99);
    long length = site.log.length();

    assertThat(first)
        .isEqualTo(new Depot.Acked(100, IntStream.range(0, 100).boxed().toList(), List.of()));
    assertThat(site.sendUnder("first", true, pins(0, 100))).isEqualTo(first);
    assertThat(site.log.length()).isEqualTo(length);
  }

  @Test
  void noCopyOfTheLogHasFactsWithoutTheirReceipt() {
    var site = new Site();
    var _ = site.sendUnder("first", false, pins(0, 50_000));

    assertThat(site.log.chunk(0, site.log.length()).getLast()).isInstanceOf(Entry.Receipt.class);
  }

  @Test
  void aReceiptGoesWithTheFactsThatAreTakenBack() {
    var site = new Site();
    var _ = site.sendUnder("first", false, pins(0, 1));
    site.log.truncate(0);
    var _ = site.send("other", false, pins(0, 1));
    site.close(99);
    site.useUpGuesses();

    assertThat(site.sendUnder("first", false, pins(0, 1))).isEqualTo(new Depot.Late(List.of(0)));
  }

  /** The thief has the token. He sends each guess twice, with closes between. */
  @Test
  void noKeyTestsMoreThan64FurtherValues() {
    for (String whose : List.of("own", "new", "victim")) {
      guessUnder(whose, false);
      guessUnder(whose, true);
    }
  }

  private static void guessUnder(String whose, boolean keepLate) {
    var replies = new ArrayList<List<Depot.Reply>>();
    for (int pin : List.of(64, 90, 500)) {
      var site = new Site();
      var _ = site.sendUnder("victim", false, pins(pin, pin + 1));
      site.close(6);
      site.useUpGuesses();
      replies.add(new ArrayList<>());
      for (long closed : List.of(7, 99)) {
        site.close(closed);
        for (int guess = 0; guess < 100; guess++) {
          String key = whose.equals("new") ? "key " + guess : whose;
          replies.getLast().add(site.sendUnder(key, keepLate, pins(guess, guess + 1)));
        }
      }
    }

    assertThat(replies).as("under the key %s", whose).containsOnly(replies.getLast());
  }

  @Test
  void guessesThatAnotherNameHasStoredAreCountedAgain() {
    var site = new Site();
    var _ = site.send("gate", false, pins(150, 151));
    site.close(6);
    var _ = site.send("first", true, pins(0, 200));

    assertThat(site.send("second", true, pins(0, 200)))
        .isEqualTo(new Depot.Acked(200, IntStream.range(0, 200).boxed().toList(), List.of()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 33, 64, 150})
  void noSizeOfRequestTestsMoreThan64Values(int atOnce) {
    var replies = new ArrayList<List<Depot.Reply>>();
    for (int pin = 0; pin <= 300; pin++) {
      var site = new Site();
      var _ = site.send("gate", false, pins(pin, pin + 1));
      site.close(6);
      replies.add(new ArrayList<>());
      for (int from = 0; from < 300; from += atOnce) {
        List<byte[]> guesses = pins(from, Math.min(300, from + atOnce));
        replies.getLast().add(site.send("gate", true, guesses));
        replies.getLast().add(site.send("gate", true, guesses));
      }
    }

    List<Depot.Reply> ifAllAreWrong = replies.getLast();
    assertThat(replies.stream().filter(one -> !one.equals(ifAllAreWrong)).count())
        .isLessThanOrEqualTo(64);
  }

  private static List<byte[]> pins(int from, int to) {
    return IntStream.range(from, to).mapToObj(pin -> scan("P", pin)).toList();
  }

  private static byte[] scan(String parcel, int pin) {
    return Values.encode(List.of(parcel, "" + pin, "d000", 5L));
  }
}
