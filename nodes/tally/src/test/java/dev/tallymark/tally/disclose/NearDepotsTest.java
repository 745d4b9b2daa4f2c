package dev.tallymark.tally.disclose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NearDepotsTest {
  private final World world = new World(1);
  private final NearDepots near = world.start("t0", host -> new NearDepots(host.clock())).node();

  @Test
  void onlyASeriesOfSlowRepliesBeginsASurvey() {
    assertThat(surveysAfter(100, 3)).isZero();
    assertThat(surveysAfter(4, 60)).isZero();
    assertThat(surveysAfter(100, 60)).isOne();
    world.run(10_000);
    assertThat(surveysAfter(100, 60)).isOne();
  }

  @Test
  void depotsThatAreAboutEquallyNearComeByName() {
    surveysAfter(5, 60);
    answerAfter(1, "d7");
    answerAfter(2, "d3");
    answerAfter(50, "d0");
    answerAfter(10, "d1");

    assertThat(near.muchNearerThan(List.of("d0", "d1"))).containsExactly("d3", "d7");
    assertThat(near.muchNearerThan(List.of("d0", "d3"))).isEmpty();
  }

  @Test
  void jitterMakesNoDepotNear() {
    surveysAfter(5, 60);
    answerAfter(40, "d7");
    answerAfter(39, "d0");
    answerAfter(1, "d1");

    assertThat(near.muchNearerThan(List.of("d0", "d1"))).isEmpty();
  }

  private long surveysAfter(int replies, long millis) {
    return IntStream.range(0, replies).filter(_ -> near.beginsSurveyAfter(millis)).count();
  }

  private void answerAfter(long millis, String depot) {
    world.run(millis);
    near.answeredProbe(depot);
  }
}
