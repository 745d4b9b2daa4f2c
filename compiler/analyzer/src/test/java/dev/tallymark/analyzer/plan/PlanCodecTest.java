package dev.tallymark.analyzer.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.language.core.Span;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanCodecTest {
  record Before(String name, List<Integer> key) {}

  record After(Optional<String> note, List<Integer> key, long limit, String name) {}

  record Renamed(String title, List<Integer> key) {}

  record Unsupported(Map<String, String> names) {}

  record Nested(Optional<Nested> inner) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cut_off",
        "late_per_route",
        "../benchmark/missing_unless_contained",
        "moved_while_held",
        "no_deliveries",
        "page_once",
        "route_in_trouble",
        "worst_depot"
      })
  void aPlanComesBackWholeButForItsPlacesInTheSource(String example) {
    Plan plan = Plans.example(example, Plans.SHARDED);
    assertThat(PlanCodec.decode(PlanCodec.encode(plan), Analyzed.SCHEMA))
        .usingRecursiveComparison()
        .ignoringFieldsOfTypes(Span.class)
        .isEqualTo(plan);
  }

  @Test
  void aFieldThatIsAddedIsEmptyInOlderBytesAndChangesNoneUntilItIsUsed() {
    byte[] old = write(new Before("a", List.of(1)));
    var grown = new After(Optional.empty(), List.of(1), 0, "a");
    assertThat(read(After.class, old)).isEqualTo(grown);
    assertThat(write(grown)).isEqualTo(old);
  }

  @Test
  void aFieldThatIsUnknownOrMissingIsNeverPassedOver() {
    byte[] newer = write(new After(Optional.empty(), List.of(1), 5, "a"));
    assertThatThrownBy(() -> read(Before.class, newer)).isInstanceOf(In.Malformed.class);
    assertThatThrownBy(() -> read(Renamed.class, write(new Before("a", List.of()))))
        .isInstanceOf(In.Malformed.class);
    assertThatThrownBy(() -> read(Before.class, new byte[] {0}))
        .hasMessageContaining("lacks its name");
  }

  @Test
  void aFieldThatCannotBeStoredFailsAtOnce() {
    assertThatThrownBy(() -> ValueCodecs.of(Unsupported.class)).hasMessageContaining("Map");
  }

  @Test
  void anotherVersionIsRefused() {
    byte[] bytes = PlanCodec.encode(Plans.example("missing", Plans.SHARDED));
    for (int version : List.of(PlanCodec.OLDEST_VERSION - 1, PlanCodec.VERSION + 1)) {
      bytes[0] = (byte) version;
      assertThatThrownBy(() -> PlanCodec.decode(bytes, Analyzed.SCHEMA))
          .isInstanceOf(In.Malformed.class);
    }
  }

  @Test
  void nestingCannotOverflowTheStack() {
    var deep = new Out();
    for (int i = 0; i < 100_000; i++) {
      deep.natural(1).natural(ValueCodec.tagOf("inner")).flag(true);
    }
    assertThatThrownBy(() -> read(Nested.class, deep.toBytes())).hasMessageContaining("too deeply");
  }

  private static byte[] write(Object value) {
    var out = new Out();
    ValueCodecs.of(value.getClass()).write(value, out, new ValueCodec.Context(Analyzed.SCHEMA));
    return out.toBytes();
  }

  private static Object read(Class<?> type, byte[] bytes) {
    return ValueCodecs.of(type).read(new In(bytes), new ValueCodec.Context(Analyzed.SCHEMA));
  }
}
