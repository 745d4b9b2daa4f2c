package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The office's changes that are not closed, in one copy of its log. */
class OpenChangesTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema.dl",
                  """
                  .stream scan(depot: symbol owner, at: time clock)
                  .reference account(customer: symbol key, at: time clock, tier: symbol)
                  """))
          .orElseThrow();
  private static final int ACCOUNT = SCHEMA.streamNumber("account");

  private final Log log = new Log(new FailingDisk(), new Streams(SCHEMA));

  OpenChangesTest() {
    log.rename(1);
    log.append(
        List.of(new Entry.Close(SCHEMA.streams().stream().map(_ -> new Mark(100, 0)).toList())));
  }

  @Test
  void aChangeThatIsCutOffGivesBackWhatItSupersededAndIsNoRepeat() {
    post("first", 500, "gold");
    long length = log.length();
    post("second", ReferenceRow.UNSTAMPED, "basic");
    assertThat(changes()).containsExactly("101 basic open");
    log.truncate(length);
    assertThat(changes()).containsExactly("500 gold open");
    post("second", ReferenceRow.UNSTAMPED, "basic");
    assertThat(changes()).containsExactly("101 basic open");
  }

  @Test
  void aCloseThatIsCutOffLeavesItsRowsOpen() {
    post("first", 500, "gold");
    long length = log.length();
    log.append(
        List.of(
            new Entry.Freeze(ACCOUNT, Time.NEVER, 600),
            new Entry.Facts(ACCOUNT, List.of(row(500, "gold")))));
    assertThat(changes()).containsExactly("500 gold");
    log.truncate(length);
    assertThat(changes()).containsExactly("500 gold open");
    assertThat(ReferenceIntake.closedThrough(log, ACCOUNT)).isEqualTo(100);
    assertThat(log.index().references().open().hasAny(ACCOUNT, 100, 600)).isTrue();
  }

  @Test
  void aRowThatTheReadersHaveFromAnOlderLogIsEndedAtOnce() {
    log.append(
        List.of(
            new Entry.Facts(ACCOUNT, List.of(row(101, "old"), row(102, "old"), row(500, "old")))));
    post("first", ReferenceRow.UNSTAMPED, "gold");
    post("second", ReferenceRow.UNSTAMPED, "basic");
    assertThat(changes())
        .containsExactly("101 old", "102 old", "103 basic open", "500 old", "501 basic open");
    post("third", 300, "silver");
    assertThat(changes())
        .endsWith("103 basic open", "300 silver open", "500 old", "501 silver open");
  }

  @Test
  void aKeysLastChangeIsFoundInALongHistory() {
    log.append(
        List.of(
            new Entry.Facts(
                ACCOUNT, LongStream.range(0, 1_000).mapToObj(i -> row(i * i, "gold")).toList())));
    byte[] key = Values.encode(List.of("ann"));
    for (long through : new long[] {0, 1, 15, 16, 17, 250_000, 998_000, Time.FOR_EVER}) {
      long root = Math.min(999, (long) Math.sqrt((double) through));
      assertThat(log.index().references().lastOf(ACCOUNT, key, through).orElseThrow().row())
          .isEqualTo(row(root * root, "gold"));
    }
    assertThat(log.index().references().lastOf(ACCOUNT, key, -1)).isEmpty();
  }

  private void post(String key, long clock, String tier) {
    var call =
        new Request.Append(
            ACCOUNT,
            List.of(row(clock, tier)),
            false,
            new Depot.Origin(Optional.empty(), Optional.of(key)));
    log.append(
        new ReferenceIntake(log, () -> false)
            .append(call, false, Time.NEVER, Time.FOR_EVER, log.length())
            .entries());
  }

  private static byte[] row(long clock, String tier) {
    return Values.encode(List.of("ann", clock, tier, 0L, 0L, "office"));
  }

  private List<String> changes() {
    return log.index().references().page(ACCOUNT, Optional.empty()).stream()
        .map(
            change -> {
              List<Object> values = Values.decode(change.row());
              return values.get(1) + " " + values.get(2) + (change.isOpen() ? " open" : "");
            })
        .toList();
  }
}
