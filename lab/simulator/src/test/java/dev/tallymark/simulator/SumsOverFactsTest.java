package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.Linker;
import dev.tallymark.oracle.Fact;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** Many sales agree in every column but one, and each total is worked out here in plain Java. */
class SumsOverFactsTest {
  private static final String SCHEMA =
      """
      .stream sale(parcel: symbol blinded, shop: symbol owner, at: time clock, pence: number,
                   item: symbol, clerk: symbol private)
      .stream sent(parcel: symbol blinded, shop: symbol owner, at: time clock)
      .static region(shop: symbol, name: symbol)
      .static tariff(item: symbol, pence: number)
      """;

  private record Sale(String parcel, String shop, long at, long pence, String item, String clerk) {
    boolean isInARegion() {
      return !shop.equals("d002");
    }

    long tariff() {
      return item.equals("box") ? 7 : 11;
    }
  }

  private final Set<Sale> sales = new LinkedHashSet<>();
  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          SCHEMA,
          Map.of(
              "region",
              List.of(List.of("d000", "north"), List.of("d000", "coast"), List.of("d001", "x")),
              "tariff",
              List.of(List.of("box", 7L), List.of("tube", 11L))),
          3);

  @Test
  void everyFactCounts() {
    assertTotal("sum m : { sale{shop: d, at: t, pence: m}, t < 9, region(d, _) }", Sale::pence);
    assertTotal(
        "sum n : { sale{parcel: _p, shop: d, at: t, pence: m}, t < 9, region(d, _), n = 2 * m }",
        sale -> 2 * sale.pence);
    assertTotal("sum 250 : { sale{shop: d, at: t}, t < 9, region(d, _) }", _ -> 250);
    assertTotal(
        "sum c : { sale{shop: d, at: t, item: i}, t < 9, tariff(i, c), region(d, _) }",
        Sale::tariff);
    assertTotal("sum c : { sale{shop: d, at: t}, t < 9, flat(c), region(d, _) }", _ -> 3);
    assertTotal(
        "sum m * c : { sale{shop: d, at: t, item: i, pence: m}, t < 9, tariff(i, c), region(d, _) }",
        sale -> sale.pence * sale.tariff());
    // P0 was sent from every shop, and its sales count once all the same.
    assertThat(
            total(
                linked(
                    "sum m : { sale{parcel: p, at: t, pence: m}, t < 9, sent{parcel: p, at: 1} }")))
        .isEqualTo(sum(sale -> sale.parcel.equals("P0"), Sale::pence));
    assertThat(
            total(
                linked(
                    "to_number(mean m : { sale{shop: d, at: t, pence: m}, t < 9, region(d, _) })")))
        .isEqualTo(sum(Sale::isInARegion, Sale::pence) / sum(Sale::isInARegion, _ -> 1));
  }

  @Test
  void aCountTakesEqualValuesForOne() {
    long different =
        sales.stream()
            .filter(Sale::isInARegion)
            .map(sale -> List.of(sale.shop, sale.at))
            .distinct()
            .count();
    String body = " : { sale{shop: d, at: t}, t < 9, region(d, _) }";
    assertThat(total(linked("count" + body))).isEqualTo(different);
  }

  private void assertTotal(String sum, ToLongFunction<Sale> value) {
    assertThat(total(linked(sum))).as(sum).isEqualTo(sum(Sale::isInARegion, value));
  }

  private long sum(Predicate<Sale> chosen, ToLongFunction<Sale> value) {
    return sales.stream().filter(chosen).mapToLong(value).sum();
  }

  private static String program(String total) {
    return ".decl flat, total(n: number) .output total flat(3). total(n) :- n = " + total + ".";
  }

  private static String linked(String total) {
    return Linker.link(new Source("p.dl", program(total)), _ -> Optional.empty()).text();
  }

  private Object total(String text) {
    var rows =
        fleet.finish(fleet.start(text, Optional.of(StartPoint.BEGINNING), OptionalLong.empty()));
    assertThat(rows).hasSize(1);
    return rows.iterator().next().getLast();
  }

  SumsOverFactsTest() {
    var random = new Random(53);
    while (sales.size() < 120) {
      var sale =
          new Sale(
              "P" + random.nextInt(3),
              "d00" + random.nextInt(3),
              1 + random.nextInt(3),
              random.nextInt(5) == 0 ? 990 : 250,
              random.nextBoolean() ? "box" : "tube",
              random.nextBoolean() ? "Ann" : "Bo");
      if (sales.add(sale)) {
        List<Object> values =
            List.of(sale.parcel, sale.shop, sale.at, sale.pence, sale.item, sale.clerk);
        fleet.play(new Fact("sale", sale.shop, sale.at, values));
      }
    }
    for (String shop : List.of("d000", "d001", "d002")) {
      fleet.play(new Fact("sent", shop, 1, List.of("P0", shop, 1L)));
    }
    fleet.closeAll(100, "d000", "d001", "d002");
  }
}
