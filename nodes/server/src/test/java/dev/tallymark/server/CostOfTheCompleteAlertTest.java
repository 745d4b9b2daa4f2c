package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CostOfTheCompleteAlertTest {
  private static final Path ROOM =
      Path.of(System.getProperty("tallymark.home"), "examples", "carrier", "room");

  private static final long STEPS_A_POLL = 1 << 16;

  /** A client gives up on a deploy that takes long, and the next node begins anew. */
  @Test
  void withAStartItIsPlannedOnceAndWithinHalfOfTheBudget() throws IOException {
    Schema schema = Language.schema(source("schema.dl")).orElseThrow();
    var polls = new AtomicLong();

    var accepted =
        CompilingExaminer.compile(
            SmallFleet.genesis(schema, 2, 0, 8, 4),
            source("alert.dl"),
            StartPoint.at(1_800_000_000_000L),
            polls::incrementAndGet);

    assertThat(accepted.value()).isPresent();
    assertThat(polls.get() * STEPS_A_POLL).isLessThan(15_000_000);
  }

  private static Source source(String name) throws IOException {
    return new Source(name, Files.readString(ROOM.resolve(name)));
  }
}
