package dev.tallymark.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotTest {
  @ParameterizedTest
  @CsvSource({"PARCEL," + Hot.BARCODE, "ROUTE," + Hot.ROUTE_NAME})
  void oneKeyHasATenthOfAllFacts(Hot hot, String key) {
    var facts = new ArrayList<Fact>();
    new Traffic(Profile.of(1, 60, 20_000).flat().with(hot))
        .until(Journey.DAY, upload -> facts.addAll(upload.facts()));
    double share =
        facts.stream().filter(fact -> fact.values().contains(key)).count() / (double) facts.size();
    assertThat(share).isBetween(0.098, 0.11);
  }
}
