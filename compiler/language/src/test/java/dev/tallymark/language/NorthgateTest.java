package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import org.junit.jupiter.api.Test;

class NorthgateTest {
  @Test
  void everyProgramPassesWithNoWarning() {
    assertThat(Examples.programs()).hasSizeGreaterThanOrEqualTo(11);
    for (Source source : Examples.programs()) {
      var checked = Language.check(Examples.SCHEMA, source);
      assertThat(Diagnostics.render(checked.diagnostics())).isEmpty();
      assertThat(checked.orElseThrow().outputs()).hasSize(1);
    }
  }

  @Test
  void eachStreamIsFollowedByALateOneWithItsOwnClock() {
    var streams = Examples.SCHEMA.streams();
    assertThat(streams.stream().map(Relation::name))
        .startsWith("scan", "scan_late", "dispatch", "dispatch_late");
    assertThat(streams.get(3).columns())
        .containsExactly(
            new Column("parcel", Type.SYMBOL, Column.Role.BLINDED),
            new Column("depot", Type.SYMBOL, Column.Role.OWNER),
            new Column("next", Type.SYMBOL, Column.Role.PLAIN),
            new Column("at", Type.TIME, Column.Role.PLAIN),
            new Column("recorded", Type.TIME, Column.Role.CLOCK));
    assertThat(streams.get(1).indexOf(Column.Role.PRIVATE)).isEqualTo(6);
  }
}
