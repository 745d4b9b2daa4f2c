package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.storage.MemoryFiles;
import java.util.List;
import org.junit.jupiter.api.Test;

class LookupCacheTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();

  private final ArrangementContext context =
      new ArrangementContext(new MemoryFiles(), 1, ArrangementLimits.DEFAULT);
  private final Arrangement own = arrangement();
  private final Arrangement searched = arrangement();
  private final LookupCache cache = new LookupCache();

  @Test
  void aResultHoldsUntilTheSearchedArrangementGainsARow() {
    cache.put(own, 7, searched, Arrangement.NONE);
    own.append(Values.encode(List.of("a", 1L)));
    assertThat(cache.get(own, 7, searched)).isEqualTo(Arrangement.NONE);

    searched.append(Values.encode(List.of("a", 2L)));
    assertThat(cache.get(own, 7, searched)).isEqualTo(LookupCache.UNKNOWN);
  }

  @Test
  void aResultIsOnlyForItsOwnRowAndArrangements() {
    cache.put(own, 7, searched, 3);

    assertThat(cache.get(own, 8, searched)).isEqualTo(LookupCache.UNKNOWN);
    for (int i = 0; i < 600; i++) {
      cache.put(own, 7, searched, 3);
      assertThat(cache.get(own, 7, arrangement())).isEqualTo(LookupCache.UNKNOWN);
    }
  }

  private Arrangement arrangement() {
    var spec = new ArrangementSpec(0, 0, List.of(0, 2), List.of());
    return new Arrangement(SCHEMA, spec, context);
  }
}
