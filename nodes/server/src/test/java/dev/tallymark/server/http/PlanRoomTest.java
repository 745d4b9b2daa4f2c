package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.QuestionName;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanRoomTest {
  private final Schema schema =
      Language.schema(new Source("schema.dl", ".stream ping(depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private final String source =
      ".decl o(s: symbol)\n.output o\no(\"%s\") :- ping(_, _).".formatted("x".repeat(10_000));
  private final CompiledProgram compiled =
      CompiledProgram.compile(schema, 1, new Source("p.dl", source), StartPoint.BEGINNING)
          .orElseThrow();
  private final FakeCatalog catalog =
      new FakeCatalog(new World(1), SmallFleet.genesis(schema, 1, 0, 1, 1));

  @Test
  void plansCountUncompressedAndOneAuthorLeavesRoomForOthers() {
    assertThat(compiled.plan().unpackedBytes()).isGreaterThan(10 * compiled.plan().bytes());
    long heap = 3L * 8 * 3 * compiled.plan().unpackedBytes();

    for (int i = 0; i < 3; i++) {
      assertThat(PlanRoom.fits(catalog.fleet(), "eve", compiled.plan(), heap)).isTrue();
      catalog.apply(new Change.AddProgram("p" + i, source, 0, true, "eve").with(compiled));
    }

    assertThat(PlanRoom.fits(catalog.fleet(), "eve", compiled.plan(), heap)).isFalse();
    assertThat(PlanRoom.fits(catalog.fleet(), "ann", compiled.plan(), heap)).isTrue();
  }

  @Test
  void plansThatAreNotInTheCatalogYetCountAgainstEachOther() {
    var programs = new PlanRoom(3L * 8 * 3 * compiled.plan().unpackedBytes());
    var questions = new PlanRoom(3L * 16 * 3 * compiled.plan().unpackedBytes());
    for (int call = 0; call < 10; call++) {
      assertThat(programs.holdForProgram(call, catalog.fleet(), "eve", compiled.plan()))
          .isEqualTo(call < 3);
      assertThat(questions.holdForQuestion(call, catalog.fleet(), "eve", compiled.plan()))
          .isEqualTo(call < 3);
    }
    assertThat(programs.holdForProgram(10, catalog.fleet(), "ann", compiled.plan())).isTrue();

    programs.release(0);
    assertThat(programs.holdForProgram(11, catalog.fleet(), "eve", compiled.plan())).isTrue();
  }

  @Test
  void theRulesThatQuestionsKeepAreCounted() {
    String facts =
        IntStream.range(0, 1_000).mapToObj("o(%d)."::formatted).collect(Collectors.joining());
    Program large =
        Language.check(schema, new Source("q", ".decl o(n: number) .output o " + facts))
            .orElseThrow();
    Program small = Language.check(schema, new Source("q", source)).orElseThrow();
    var room = new RuleRoom(32 << 20);

    assertThat(IntStream.range(0, 10).filter(call -> room.hold(call, "eve", large))).hasSize(3);
    assertThat(room.hold(10, "ann", large)).isTrue();
    assertThat(room.hold(11, "eve", small)).isTrue();
    room.release(0);
    assertThat(room.hold(12, "eve", large)).isTrue();
    assertThat(new RuleRoom(1).hold(0, "eve", large)).isTrue();
  }

  @Test
  void questionsHaveRoomOfTheirOwn() {
    long heap = 3L * 16 * 3 * compiled.plan().unpackedBytes();
    for (int i = 0; i < 10; i++) {
      catalog.apply(new Change.AddProgram("p" + i, source, 0, true, "eve").with(compiled));
    }
    assertThat(PlanRoom.fitsAsQuestion(catalog.fleet(), "eve", compiled.plan(), 1)).isTrue();

    for (int i = 0; i < 3; i++) {
      assertThat(PlanRoom.fitsAsQuestion(catalog.fleet(), "eve", compiled.plan(), heap)).isTrue();
      String name = new QuestionName("t0", i, QuestionName.ASK).toString();
      catalog.apply(new Change.AddProgram(name, source, 0, true, "eve").with(compiled));
    }

    assertThat(PlanRoom.fitsAsQuestion(catalog.fleet(), "eve", compiled.plan(), heap)).isFalse();
    assertThat(PlanRoom.fitsAsQuestion(catalog.fleet(), "ann", compiled.plan(), heap)).isTrue();
  }
}
