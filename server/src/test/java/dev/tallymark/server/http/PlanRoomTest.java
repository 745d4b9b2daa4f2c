package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import org.junit.jupiter.api.Test;

class PlanRoomTest {
  @Test
  void plansCountUncompressedAndOneAuthorLeavesRoomForOthers() {
    Schema schema =
        Language.schema(
                new Source("schema.dl", ".stream ping(depot: symbol owner, at: time clock)"))
            .orElseThrow();
    String source =
        ".decl o(s: symbol)\n.output o\no(\"%s\") :- ping(_, _).".formatted("x".repeat(10_000));
    CompiledProgram compiled =
        CompiledProgram.compile(schema, 1, new Source("p.dl", source), StartPoint.BEGINNING)
            .orElseThrow();
    assertThat(compiled.plan().unpackedBytes()).isGreaterThan(10 * compiled.plan().bytes());
    long heap = 3L * 8 * 3 * compiled.plan().unpackedBytes();
    var catalog = new FakeCatalog(new World(1), SmallFleet.genesis(schema, 1, 0, 1, 1));

    for (int i = 0; i < 3; i++) {
      assertThat(PlanRoom.fits(catalog.fleet(), "eve", compiled.plan(), heap)).isTrue();
      catalog.apply(new Change.AddProgram("p" + i, source, 0, true, "eve").with(compiled));
    }

    assertThat(PlanRoom.fits(catalog.fleet(), "eve", compiled.plan(), heap)).isFalse();
    assertThat(PlanRoom.fits(catalog.fleet(), "ann", compiled.plan(), heap)).isTrue();
  }
}
