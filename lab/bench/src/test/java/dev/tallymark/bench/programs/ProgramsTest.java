package dev.tallymark.bench.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ProgramsTest {
  private static List<Program> programs(long seed, int depots, int count) {
    return new Programs(Profile.of(seed, depots, 11_112)).take(count);
  }

  @Test
  void everyShapeIsAcceptedInAnyHandwriting() throws IOException {
    Path file = Path.of(System.getProperty("tallymark.home"), "examples/northgate/schema.dl");
    Schema schema = Language.schema(new Source("schema.dl", Files.readString(file))).orElseThrow();
    List<Program> programs = new ArrayList<>(programs(1, 600, 1_200));
    assertThat(programs.stream().map(Program::shape)).containsAll(Shape.all());
    assertThat(Programs.missingVariants()).hasSize(20);
    programs.addAll(Programs.missingVariants());
    for (String set : Shape.SETS) {
      List<Program> dealt = new Programs(Profile.of(1, 600, 11_112), List.of(set)).take(100);
      assertThat(dealt.stream().map(Program::shape)).hasSameElementsAs(Shape.named(set));
      programs.addAll(dealt);
    }
    for (Program program : programs) {
      var source = new Source(program.name(), program.source());
      assertThatCode(() -> Compiler.compile(schema, source, new Layout.Fleet(2)).orElseThrow())
          .as(program.source())
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aTenthAreBroadInManyShapes() {
    List<Shape> broad =
        programs(1, 600, 3_000).stream()
            .map(Program::shape)
            .filter(shape -> shape.family().isBroad())
            .toList();
    assertThat(broad.size()).isBetween(290, 315);
    assertThat(broad.stream().distinct().count()).isGreaterThanOrEqualTo(20);
  }

  @Test
  void noTwoAskTheSameQuestionEvenInASmallFleet() {
    assertThat(programs(2, 6, 3_000).stream().map(Program::query)).doesNotHaveDuplicates();
  }

  @Test
  void aSeedGivesTheSamePrograms() {
    assertThat(programs(3, 600, 100))
        .isEqualTo(programs(3, 600, 100))
        .isNotEqualTo(programs(4, 600, 100));
  }

  @Test
  void theFirstThirtyHaveEachFamilyInItsShare() {
    for (int seed = 0; seed < 10; seed++) {
      List<Program> all = programs(seed, 600, 3_000);
      assertThat(all.stream().filter(one -> !one.shape().family().isMonotone()).count())
          .isBetween(1_000L, 1_100L);
      for (Shape.Family family : Shape.Family.values()) {
        Predicate<Program> in = one -> one.shape().family() == family;
        double share = all.stream().filter(in).count() / 100.0;
        assertThat(Math.abs(all.stream().limit(30).filter(in).count() - share)).isLessThan(2);
      }
    }
  }
}
